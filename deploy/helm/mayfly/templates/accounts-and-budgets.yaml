{{- range $role := list "member" "gateway" }}
---
apiVersion: v1
kind: ServiceAccount
metadata: {{- include "mayfly.metadata" (list $ $role) | nindent 2 }}
  annotations: {{ toJson (index $.Values (print $role "s")).serviceAccountAnnotations }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "mayfly.metadata" (list $ $role) | nindent 2 }}
spec:
  maxUnavailable: 1
  selector: {{- include "mayfly.selector" (list $ $role) | nindent 4 }}
{{- end }}
