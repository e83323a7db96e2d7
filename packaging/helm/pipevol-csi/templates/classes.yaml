{{- with .Values.storageClass }}
{{- if .create }}
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata:
  name: {{ .name | quote }}
  labels: {{- include "pipevol.labels" $ | nindent 4 }}
  annotations:
    storageclass.kubernetes.io/is-default-class: {{ .isDefault | quote }}
provisioner: csi.pipevol
reclaimPolicy: {{ .reclaimPolicy }}
allowVolumeExpansion: true
volumeBindingMode: WaitForFirstConsumer
mountOptions: {{ toJson .mountOptions }}
parameters:
  csi.storage.k8s.io/fstype: {{ .fsType | quote }}
  {{- range $key, $value := .parameters }}
  {{- /* A number from a values file is a float, which `quote` would print with an exponent. */}}
  {{ $key | quote }}: {{ ternary (int64 $value) $value (kindIs "float64" $value) | quote }}
  {{- end }}
{{- end }}
{{- end }}
{{- if .Values.snapshots.enabled }}
---
apiVersion: snapshot.storage.k8s.io/v1
kind: VolumeSnapshotClass
metadata:
  name: {{ .Values.snapshots.className | quote }}
  labels: {{- include "pipevol.labels" . | nindent 4 }}
driver: csi.pipevol
deletionPolicy: {{ .Values.snapshots.deletionPolicy }}
{{- end }}
