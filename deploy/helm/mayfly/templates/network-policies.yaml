{{- $member := list . "member" }}
{{- $gateway := list . "gateway" }}
{{- $agent := list . "agent" }}
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {{- include "mayfly.metadata" $member | nindent 2 }}
spec:
  podSelector: {{- include "mayfly.selector" $member | nindent 4 }}
  ingress:
    - ports: [{port: 2379}, {port: 2380}]
      from:
        - podSelector: {{- include "mayfly.selector" $member | nindent 12 }}
    - ports: [{port: 2379}]
      from:
        - podSelector: {{- include "mayfly.selector" $gateway | nindent 12 }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {{- include "mayfly.metadata" $gateway | nindent 2 }}
spec:
  podSelector: {{- include "mayfly.selector" $gateway | nindent 4 }}
  ingress:
    # Clients, operators, functions and hosts may be outside the cluster. Each of these ports has TLS and asks for a secret.
    - ports: [{port: 9000}, {port: 9090}, {port: 9500}, {port: 9700}]
    - ports: [{port: 9400}]
      from:
        - podSelector: {{- include "mayfly.selector" $gateway | nindent 12 }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {{- include "mayfly.metadata" $agent | nindent 2 }}
spec:
  podSelector: {{- include "mayfly.selector" $agent | nindent 4 }}
  ingress:
    - ports: [{port: 9600}]
      from:
        - namespaceSelector: {{ toJson .Values.agents.namespaceSelector }}
    - ports: [{port: 9601}]
      from:
        - podSelector: {{- include "mayfly.selector" $agent | nindent 12 }}
