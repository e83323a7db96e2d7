apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata:
  name: csi.pipevol
  labels: {{- include "pipevol.labels" . | nindent 4 }}
spec:
  attachRequired: true
  podInfoOnMount: false
  fsGroupPolicy: File
  volumeLifecycleModes: [Persistent]
