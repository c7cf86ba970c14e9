{{- define "intentledger.labels" -}}
app.kubernetes.io/name: intentledger
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* A pod's host name is its own name under this domain, whatever its IP address. */}}
{{- define "intentledger.domain" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* The first three nodes, through which the others and all clients find the cluster. */}}
{{- define "intentledger.addresses" -}}
{{- range $i := until 3 }}{{ if $i }},{{ end }}{{ $.Release.Name }}-{{ $i }}.{{ include "intentledger.domain" $ }}:7400{{ end }}
{{- end }}
