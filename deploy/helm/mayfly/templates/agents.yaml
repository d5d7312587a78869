{{- $agent := list . "agent" }}
# An agent speaks plain HTTP, so this Service leads each pod to the agent on its own node, and no
# port of the node is opened. Pods sign with their own keys: the agent never signs for them.
apiVersion: v1
kind: Service
metadata: {{- include "mayfly.metadata" $agent | nindent 2 }}
spec:
  internalTrafficPolicy: Local
  selector: {{- include "mayfly.labels" $agent | nindent 4 }}
  ports:
    - {name: s3, port: 9600}
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {{- include "mayfly.metadata" $agent | nindent 2 }}
spec:
  # A node's new agent serves before its old one stops.
  updateStrategy:
    rollingUpdate: {maxSurge: 10%, maxUnavailable: 0}
  selector: {{- include "mayfly.selector" $agent | nindent 4 }}
  template:
    metadata:
      labels: {{- include "mayfly.labels" $agent | nindent 8 }}
    spec:
      {{- include "mayfly.pod" $agent | nindent 6 }}
      # The hook's sleep, up to 60 s to finish requests, and some slack.
      terminationGracePeriodSeconds: 75
      containers:
        - {{- include "mayfly.container" $agent | nindent 10 }}
          args:
            - agent
            - --gateway=https://{{ include "mayfly.host" (list . "gateway") }}:9000
            - --ca=/etc/mayfly/ca.crt
            - --region={{ .Values.region }}
            - --listen=:9600
            - --relay-listen=:9601
            - --memory-limit={{ int .Values.agents.memoryMiB }}MiB
            - --block-memory={{ int .Values.agents.blockMemoryMiB }}MiB
            {{- with .Values.agents.cacheGiB }}
            - --cache-dir=/var/cache/mayfly
            - --cache-size={{ int . }}GiB
            {{- end }}
            {{- include "mayfly.lastFlags" $agent | nindent 12 }}
          env:
            {{- include "mayfly.zoneVariable" . | nindent 12 }}
            - name: MAYFLY_ACCESS_KEY
              valueFrom: {secretKeyRef: {name: {{ .Release.Name }}-agent, key: access-key}}
            - name: MAYFLY_SECRET_KEY
              valueFrom: {secretKeyRef: {name: {{ .Release.Name }}-agent, key: secret-key}}
          # A new agent waits for a gateway. After that it stays in the Service even without one,
          # because its 503 is better than the silence of a Service with no local pod.
          startupProbe:
            httpGet: {port: 9600, path: /_mayfly/ready}
            periodSeconds: 1
            failureThreshold: 3600
          livenessProbe:
            tcpSocket: {port: 9600}
            timeoutSeconds: 5
          lifecycle:
            # Gives the node time to send new connections to the new agent.
            preStop: {sleep: {seconds: 10}}
          volumeMounts:
            - {name: ca, mountPath: /etc/mayfly, readOnly: true}
            - {name: cache, mountPath: /var/cache/mayfly}
      volumes:
        - name: cache
          emptyDir: {}
        - name: ca
          secret:
            secretName: {{ .Release.Name }}-agent
            items: [{key: ca.crt, path: ca.crt}]
