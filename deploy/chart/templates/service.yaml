apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "intentledger.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # A node is ready only once it has reached others, so they must have names before that.
  publishNotReadyAddresses: true
  selector: {{- include "intentledger.labels" . | nindent 4 }}
  ports:
    - { name: clients, port: 7400 }
    - { name: peers, port: 7401 }
