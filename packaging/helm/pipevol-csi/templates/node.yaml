{{- $kubelet := .Values.node.kubeletDirectory }}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-node
  namespace: {{ .Release.Namespace | quote }}
  labels: {{- include "pipevol.labels" . | nindent 4 }}
spec:
  selector:
    matchLabels: {{- include "pipevol.labels" . | nindent 6 }}
      app.kubernetes.io/component: node
  template:
    metadata:
      labels: {{- include "pipevol.labels" . | nindent 8 }}
        app.kubernetes.io/component: node
    spec:
      automountServiceAccountToken: false
      priorityClassName: system-node-critical
      # The plugin reaches the managers as its host does, also before the pod network is up.
      hostNetwork: true
      dnsPolicy: Default
      imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
      nodeSelector: {{ toJson .Values.node.nodeSelector }}
      tolerations: {{ toJson .Values.node.tolerations }}
      containers:
        - name: plugin
          {{- include "pipevol.image" . | nindent 10 }}
          args: [csi, --endpoint, "unix:///csi/csi.sock", --config, /etc/pipevol/csi.toml]
          securityContext:
            privileged: true
          resources: {{ toJson .Values.node.resources }}
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: config, mountPath: /etc/pipevol, readOnly: true}
            - {name: mapper, mountPath: /run/pipevol-mapper}
            - {name: devices, mountPath: /dev}
            - {name: kubelet, mountPath: {{ $kubelet | quote }}, mountPropagation: Bidirectional}
        - name: registrar
          image: {{ .Values.sidecars.registrar | quote }}
          imagePullPolicy: {{ .Values.image.pullPolicy }}
          args:
            - --csi-address=/csi/csi.sock
            - --kubelet-registration-path={{ $kubelet }}/plugins/csi.pipevol/csi.sock
          # With SELinux, only a privileged container can open the plugin's socket.
          securityContext:
            privileged: true
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: registration, mountPath: /registration}
      volumes:
        - name: socket
          hostPath: {path: "{{ $kubelet }}/plugins/csi.pipevol", type: DirectoryOrCreate}
        - name: registration
          hostPath: {path: "{{ $kubelet }}/plugins_registry", type: Directory}
        - name: kubelet
          hostPath: {path: {{ $kubelet | quote }}, type: Directory}
        - name: config
          hostPath: {path: {{ .Values.node.configDirectory | quote }}, type: Directory}
        - name: mapper
          hostPath: {path: /run/pipevol-mapper, type: Directory}
        - name: devices
          hostPath: {path: /dev, type: Directory}
