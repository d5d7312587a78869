{{- if .Values.hosts.enabled }}
{{- $host := list . "host" }}
# A host opens no port, and has no probe: it is of use as soon as it has reached a gateway.
apiVersion: apps/v1
kind: DaemonSet
metadata: {{- include "mayfly.metadata" $host | nindent 2 }}
spec:
  # One at a time, with a pause in which its chunks are rebuilt on the others.
  updateStrategy:
    rollingUpdate: {maxUnavailable: 1}
  minReadySeconds: 30
  selector: {{- include "mayfly.selector" $host | nindent 4 }}
  template:
    metadata:
      labels: {{- include "mayfly.labels" $host | nindent 8 }}
    spec:
      {{- include "mayfly.pod" $host | nindent 6 }}
      terminationGracePeriodSeconds: 10
      containers:
        - {{- include "mayfly.container" $host | nindent 10 }}
          args:
            - host
            - --name=$(POD_NAME)
            - --gateway={{ include "mayfly.host" (list . "gateway") }}:9700
            - --memory={{ int .Values.hosts.memoryMiB }}MiB
            {{- include "mayfly.lastFlags" $host | nindent 12 }}
          env:
            {{- include "mayfly.zoneVariable" . | nindent 12 }}
            {{- include "mayfly.hostSecret" . | nindent 12 }}
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {{- include "mayfly.metadata" $host | nindent 2 }}
spec:
  podSelector: {{- include "mayfly.selector" $host | nindent 4 }}
  policyTypes: [Ingress]
{{- end }}
