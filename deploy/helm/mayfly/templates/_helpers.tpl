{{/* Most of these take a list: the chart's root, and "member", "gateway", "agent" or "host". */}}

{{- define "mayfly.labels" -}}
app.kubernetes.io/name: mayfly
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "mayfly.metadata" -}}
name: {{ (first .).Release.Name }}-{{ last . }}
namespace: {{ (first .).Release.Namespace | quote }}
labels: {{- include "mayfly.labels" . | nindent 2 }}
{{- end }}

{{- define "mayfly.selector" -}}
matchLabels: {{- include "mayfly.labels" . | nindent 2 }}
{{- end }}

{{/* The DNS name of one of the release's Services. */}}
{{- define "mayfly.host" -}}
{{ (first .).Release.Name }}-{{ last . }}.{{ (first .).Release.Namespace }}.svc
{{- end }}

{{- define "mayfly.pod" -}}
{{- $own := index (first .).Values (print (last .) "s") -}}
# Kubernetes would add variables named MAYFLY_*, and the program reads its flags from such variables.
enableServiceLinks: false
automountServiceAccountToken: false
imagePullSecrets: {{ toJson (first .).Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- with $own.pod }}
{{ toYaml . }}
{{- end }}
{{- end }}

{{/* Processor time is not limited, since throttling would delay the slowest reads. */}}
{{- define "mayfly.container" -}}
{{- $own := index (first .).Values (print (last .) "s") -}}
{{- $memory := div (mul (add $own.memoryMiB $own.blockMemoryMiB) 5) 4 -}}
name: {{ last . }}
image: {{ (first .).Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
resources:
  requests:
    cpu: {{ quote $own.cpu }}
    memory: {{ $memory }}Mi
    {{- with or $own.scratchGiB $own.cacheGiB }}
    ephemeral-storage: {{ int . }}Gi
    {{- end }}
  limits:
    memory: {{ $memory }}Mi
{{- end }}

{{/* The arguments that end a container's list. Numbers pass through JSON, or a large one would get an exponent. */}}
{{- define "mayfly.lastFlags" -}}
- --log-format=json
{{- range $name, $value := (index (first .).Values (print (last .) "s")).flags }}
{{- if kindIs "slice" $value }}{{ $value = join "," $value }}{{ else if not (kindIs "string" $value) }}{{ $value = toJson $value }}{{ end }}
- {{ printf "--%s=%s" $name $value | toJson }}
{{- end }}
{{- end }}

{{/* Kubernetes copies this label from a pod's node, from 1.35 on. Where it is empty, the program asks EC2. */}}
{{- define "mayfly.zoneVariable" -}}
- name: MAYFLY_ZONE
  valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
{{- end }}

{{- define "mayfly.hostSecret" -}}
- name: MAYFLY_HOST_SECRET
  valueFrom: {secretKeyRef: {name: {{ .Release.Name }}-host, key: secret}}
{{- end }}

{{/* What members and gateways share. These take the chart's root alone. */}}

{{/* These settings are variables, so that fsck and salvage find them under `kubectl exec`. More can follow in the list env. */}}
{{- define "mayfly.storeEnvironment" -}}
{{- with .Values.credentialsSecret -}}
envFrom:
  - secretRef: {name: {{ quote . }}}
{{ end -}}
env:
  - {name: MAYFLY_INTERNAL_TLS, value: "true"}
  - {name: MAYFLY_REGION, value: {{ quote .Values.region }}}
  - {name: MAYFLY_BACKING_BUCKET, value: {{ quote .Values.bucket }}}
  {{- with .Values.bucketEndpoint }}
  - {name: MAYFLY_BACKING_ENDPOINT, value: {{ quote . }}}
  {{- end }}
  {{- with .Values.bucketOwner }}
  - {name: MAYFLY_BACKING_OWNER, value: {{ quote . }}}
  {{- end }}
  - name: POD_NAME
    valueFrom: {fieldRef: {fieldPath: metadata.name}}
  - name: POD_IP
    valueFrom: {fieldRef: {fieldPath: status.podIP}}
  - name: MAYFLY_CLUSTER_SECRET
    valueFrom: {secretKeyRef: {name: {{ .Release.Name }}-cluster, key: secret}}
{{- end }}

{{/* The host of each member, as a JSON list. */}}
{{- define "mayfly.memberHosts" -}}
{{- $hosts := list -}}
{{- range until 3 }}{{ $hosts = append $hosts (include "mayfly.host" (list $ (print "member-" .))) }}{{ end -}}
{{ toJson $hosts }}
{{- end }}
