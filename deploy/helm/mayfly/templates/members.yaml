{{- $member := list . "member" }}
{{- $peers := list }}
{{- range $i, $host := include "mayfly.memberHosts" . | fromJsonArray }}
{{- $pod := printf "%s-member-%d" $.Release.Name $i }}
{{- $peers = append $peers (printf "%s=%s:2380" $pod $host) }}
---
# Each member has a Service of its own, whose address outlives the pod. A headless Service's
# names would lead to the old pod for as long as DNS is cached.
apiVersion: v1
kind: Service
metadata:
  name: {{ $pod }}
  namespace: {{ $.Release.Namespace | quote }}
  labels: {{- include "mayfly.labels" $member | nindent 4 }}
spec:
  # Members become ready by talking to each other.
  publishNotReadyAddresses: true
  selector:
    statefulset.kubernetes.io/pod-name: {{ $pod }}
  ports:
    - {name: client, port: 2379}
    - {name: peer, port: 2380}
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "mayfly.metadata" $member | nindent 2 }}
spec:
  replicas: {{ ternary 0 3 .Values.stopped }}
  serviceName: {{ .Release.Name }}-member
  # The first member cannot become ready alone. Updates still replace one at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector: {{- include "mayfly.selector" $member | nindent 4 }}
  template:
    metadata:
      labels: {{- include "mayfly.labels" $member | nindent 8 }}
    spec:
      {{- include "mayfly.pod" $member | nindent 6 }}
      serviceAccountName: {{ .Release.Name }}-member
      topologySpreadConstraints:
        - topologyKey: {{ .Values.zoneLabel }}
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          labelSelector: {{- include "mayfly.selector" $member | nindent 12 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {{- include "mayfly.selector" $member | nindent 16 }}
      containers:
        - {{- include "mayfly.container" $member | nindent 10 }}
          args:
            - catalog
            - --name=$(POD_NAME)
            - --members={{ join "," $peers }}
            - --dir=/var/lib/mayfly/member
            - --peer-listen=:2380
            - --client-listen=:2379
            - --client-advertise=$(POD_NAME).{{ .Release.Namespace }}.svc:2379
            - --health-listen=:2381
            {{- include "mayfly.lastFlags" $member | nindent 12 }}
          {{- include "mayfly.storeEnvironment" . | nindent 10 }}
            - {name: GOMEMLIMIT, value: {{ int .Values.members.memoryMiB }}MiB}
          readinessProbe:
            httpGet: {port: 2381, path: /readyz}
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:
            httpGet: {port: 2381, path: /healthz}
            timeoutSeconds: 5
            failureThreshold: 6
          volumeMounts:
            - {name: data, mountPath: /var/lib/mayfly}
  # The database is discarded at every start, but the member's note of the store's history is not.
  # By that note, members refuse a bucket that was emptied or put back.
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.members.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote .Values.members.disk }}}
