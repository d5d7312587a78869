{{- $gateway := list . "gateway" }}
{{- $own := .Values.gateways }}
{{- if lt (int $own.replicas) (len .Values.zones) }}
{{- fail "gateways.replicas is below the number of zones, so one zone's traffic would always cross a border" }}
{{- end }}
# Headless, because an agent refuses a gateway that does not announce the address which it dialled.
apiVersion: v1
kind: Service
metadata: {{- include "mayfly.metadata" $gateway | nindent 2 }}
spec:
  clusterIP: None
  selector: {{- include "mayfly.labels" $gateway | nindent 4 }}
  ports:
    - {name: s3, port: 9000}
    - {name: admin, port: 9090}
---
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "mayfly.metadata" $gateway | nindent 2 }}
spec:
  replicas: {{ ternary 0 (int $own.replicas) .Values.stopped }}
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  minReadySeconds: 10
  selector: {{- include "mayfly.selector" $gateway | nindent 4 }}
  template:
    metadata:
      labels: {{- include "mayfly.labels" $gateway | nindent 8 }}
    spec:
      {{- include "mayfly.pod" $gateway | nindent 6 }}
      serviceAccountName: {{ .Release.Name }}-gateway
      # The drain, 10 s to hand over shards, 30 s to finish requests, and some slack.
      terminationGracePeriodSeconds: {{ add $own.drainSeconds 45 }}
      # Only preferred, so that the gateways of a lost zone start in the others.
      topologySpreadConstraints:
        {{- range list .Values.zoneLabel "kubernetes.io/hostname" | uniq }}
        - topologyKey: {{ . }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          matchLabelKeys: [pod-template-hash]
          labelSelector: {{- include "mayfly.selector" $gateway | nindent 12 }}
        {{- end }}
      containers:
        - {{- include "mayfly.container" $gateway | nindent 10 }}
          args:
            - gateway
            - --name=$(POD_NAME)
            - --s3-listen=:9000
            - --admin-listen=:9090
            - --peer-listen=$(POD_IP):9400
            - --link-listen=$(POD_IP):9500
            {{- if .Values.hosts.enabled }}
            - --host-listen=$(POD_IP):9700
            {{- end }}
            - --tls-cert=/etc/mayfly/tls/tls.crt
            - --tls-key=/etc/mayfly/tls/tls.key
            - --users-file=/etc/mayfly/users/users.json
            - --linked-buckets=/etc/mayfly/users/linked-buckets.json
            - --max-instances={{ int .Values.maxInstances }}
            {{- with .Values.zones }}
            - --zones={{ join "," . }}
            {{- end }}
            - --memory-limit={{ int $own.memoryMiB }}MiB
            - --scratch-dir=/var/cache/mayfly
            - --scratch-limit={{ int $own.scratchGiB }}GiB
            - --drain-delay={{ int $own.drainSeconds }}s
            {{- include "mayfly.lastFlags" $gateway | nindent 12 }}
          {{- include "mayfly.storeEnvironment" . | nindent 10 }}
            {{- include "mayfly.zoneVariable" . | nindent 12 }}
            {{- if .Values.hosts.enabled }}
            {{- include "mayfly.hostSecret" . | nindent 12 }}
            {{- end }}
            - name: MAYFLY_ETCD
              value: {{ include "mayfly.memberHosts" . | fromJsonArray | join ":2379," }}:2379
            - name: MAYFLY_ADMIN_PASSWORD
              valueFrom: {secretKeyRef: {name: {{ .Release.Name }}-admin, key: password}}
          readinessProbe:
            httpGet: {scheme: HTTPS, port: 9090, path: /readyz}
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:
            httpGet: {scheme: HTTPS, port: 9090, path: /healthz}
            timeoutSeconds: 5
            failureThreshold: 6
          volumeMounts:
            # Whole folders, because a file that is mounted by subPath never sees a revoked key.
            - {name: users, mountPath: /etc/mayfly/users, readOnly: true}
            - {name: tls, mountPath: /etc/mayfly/tls, readOnly: true}
            - {name: scratch, mountPath: /var/cache/mayfly}
      volumes:
        - name: users
          secret: {secretName: {{ .Release.Name }}-users, defaultMode: 288} # 0440
        - name: tls
          secret: {secretName: {{ .Release.Name }}-tls, defaultMode: 288}
        - name: scratch
          emptyDir: {}
