{{- $sidecars := dict "provisioner" list "attacher" list "resizer" (list "--handle-volume-inuse-error=false") }}
{{- if .Values.snapshots.enabled }}
{{- $_ := set $sidecars "snapshotter" list }}
{{- end }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-controller
  namespace: {{ .Release.Namespace | quote }}
  labels: {{- include "pipevol.labels" . | nindent 4 }}
spec:
  replicas: {{ .Values.controller.replicas }}
  selector:
    matchLabels: {{- include "pipevol.labels" . | nindent 6 }}
      app.kubernetes.io/component: controller
  template:
    metadata:
      labels: {{- include "pipevol.labels" . | nindent 8 }}
        app.kubernetes.io/component: controller
    spec:
      serviceAccountName: {{ .Release.Name }}-controller
      priorityClassName: system-cluster-critical
      hostNetwork: {{ .Values.controller.hostNetwork }}
      imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
      nodeSelector: {{ toJson .Values.controller.nodeSelector }}
      tolerations: {{ toJson .Values.controller.tolerations }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "pipevol.labels" . | nindent 14 }}
              app.kubernetes.io/component: controller
      containers:
        - name: plugin
          {{- include "pipevol.image" . | nindent 10 }}
          args: [csi, --endpoint, "unix:///csi/csi.sock", --config, /etc/pipevol/client.toml]
          {{- include "pipevol.unprivileged" . | nindent 10 }}
          resources: {{ toJson .Values.controller.resources }}
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: config, mountPath: /etc/pipevol, readOnly: true}
        {{- range $name, $arguments := $sidecars }}
        - name: {{ $name }}
          image: {{ index $.Values.sidecars $name | quote }}
          imagePullPolicy: {{ $.Values.image.pullPolicy }}
          args:
            - --csi-address=/csi/csi.sock
            - --leader-election
            - --timeout={{ $.Values.controller.timeout }}
            {{- range $arguments }}
            - {{ . }}
            {{- end }}
          {{- include "pipevol.unprivileged" $ | nindent 10 }}
          volumeMounts:
            - {name: socket, mountPath: /csi}
        {{- end }}
      # Only the plugin's user can open its socket.
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
      volumes:
        - name: socket
          emptyDir: {}
        - name: config
          secret:
            secretName: {{ .Values.controller.configSecret | quote }}
