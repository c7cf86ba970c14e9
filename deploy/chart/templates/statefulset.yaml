{{- if and .Values.zones (semverCompare "<1.35.0-0" .Capabilities.KubeVersion.Version) }}
{{- fail "zones: Kubernetes tells a pod its zone only from 1.35 on. Upgrade it, or set zones=false" }}
{{- end }}
{{- if and .Values.regions (not .Values.zones) }}
{{- fail "regions: it needs zones=true" }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "intentledger.labels" . | nindent 4 }}
spec:
  replicas: {{ .Values.nodes }}
  serviceName: {{ .Release.Name | quote }}
  # No node is ready alone, so none may wait for another to be ready before it starts.
  podManagementPolicy: Parallel
  # A rolling update ignores the disruption budget, and would replace a pod while another is down.
  updateStrategy: { type: OnDelete }
  # An upgrade waits until all pods have been ready for this long, so that leaderships are back in place.
  minReadySeconds: 30
  selector:
    matchLabels: {{- include "intentledger.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "intentledger.labels" . | nindent 8 }}
      annotations: {{- toYaml .Values.podAnnotations | nindent 8 }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{- toYaml .Values.imagePullSecrets | nindent 8 }}
      nodeSelector: {{- toYaml .Values.nodeSelector | nindent 8 }}
      tolerations: {{- toYaml .Values.tolerations | nindent 8 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "intentledger.labels" . | nindent 18 }}
      {{- if .Values.zones }}
      topologySpreadConstraints:
        # At most a third of the pods in a zone, or region. With more minDomains than there can be zones, maxSkew is a plain
        # limit. Measured against the emptiest zone, it would keep a pod from its volume while another zone is down.
        - topologyKey: topology.kubernetes.io/{{ if .Values.regions }}region{{ else }}zone{{ end }}
          minDomains: 1000
          maxSkew: {{ div (add .Values.nodes 2) 3 }}
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "intentledger.labels" . | nindent 14 }}
        # Within that limit, as evenly as they can be.
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "intentledger.labels" . | nindent 14 }}
      {{- end }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: node
          image: {{ required "image: give the image that you have pushed, with its tag" .Values.image | quote }}
          args:
            - node
            # Not the volume's root, which holds lost+found and belongs to root.
            - --data=/var/lib/intentledger/data
            - --certs=/etc/intentledger/$(POD)
            - --name=$(POD)
            - --listen=:7400
            - --advertise=$(POD).{{ include "intentledger.domain" . }}:7400
            - --join={{ include "intentledger.addresses" . }}
            {{- if .Values.zones }}
            - --rack=$(ZONE)
            {{- end }}
            {{- if .Values.regions }}
            - --site=$(REGION)
            {{- end }}
            {{- if .Values.witness.className }}
            - --witness=/var/lib/witness
            {{- end }}
            - --log-format=json
            {{- range .Values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            - name: POD
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            {{- if .Values.zones }}
            - name: ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
            {{- end }}
            {{- if .Values.regions }}
            - name: REGION
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/region']" } }
            {{- end }}
            # There is no CPU limit, since a throttled node misses heartbeats. Go would then count the machine's cores.
            - name: GOMAXPROCS
              value: {{ quote .Values.cpus }}
            # For commands under kubectl exec.
            - name: INTENTLEDGER_CA
              value: /etc/intentledger/$(POD)/ca.crt
          ports:
            - { name: clients, containerPort: 7400 }
            - { name: peers, containerPort: 7401 }
          resources:
            requests: { cpu: {{ .Values.cpus }}, memory: {{ .Values.memory }} }
            limits: { memory: {{ .Values.memory }} } # The node reads this from its cgroup, and takes four fifths as its --memory.
          startupProbe:
            httpGet: { scheme: HTTPS, port: clients, path: /healthz }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: {{ div .Values.loadSeconds 2 }}
          livenessProbe:
            httpGet: { scheme: HTTPS, port: clients, path: /healthz }
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          # The disruption budget and the upgrade go by this, so it asks for more than a load balancer would.
          readinessProbe:
            httpGet: { scheme: HTTPS, port: clients, path: "/readyz?whole" }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          # Mount nothing at /dev/shm. The pod's own outlives a container, and cannot be met again
          # on another machine, where it would be out of date.
          volumeMounts:
            - { name: data, mountPath: /var/lib/intentledger }
            {{- if .Values.witness.className }}
            - { name: witness, mountPath: /var/lib/witness }
            {{- end }}
            - { name: certs, mountPath: /etc/intentledger, readOnly: true }
      volumes:
        # A folder for each pod. With one certificate for all, a stale DNS answer could pass one node off as another.
        # Each pod mounts them all, because a subPath would never see a renewal.
        - name: certs
          projected:
            defaultMode: 0440
            sources:
              {{- range $i := until (int .Values.nodes) }}
              {{- $pod := printf "%s-%d" $.Release.Name $i }}
              - secret:
                  name: {{ $pod }}
                  items:
                    {{- range list "ca.crt" "node.crt" "node.key" "first.sha256" }}
                    - { key: {{ . }}, path: {{ $pod }}/{{ . }} }
                    {{- end }}
              {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: { storage: {{ quote .Values.storage.size }} }
    {{- with .Values.witness.className }}
    - metadata:
        name: witness
        labels: { velero.io/exclude-from-backup: "true" }
      spec:
        accessModes: [ReadWriteOnce]
        storageClassName: {{ quote . }}
        resources:
          requests: { storage: {{ quote $.Values.witness.size }} }
    {{- end }}
