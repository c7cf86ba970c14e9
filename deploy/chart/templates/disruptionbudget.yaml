# A replaced pod needs the word of all its partitions' other nodes, so none may be evicted while another is down.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "intentledger.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "intentledger.labels" . | nindent 6 }}
