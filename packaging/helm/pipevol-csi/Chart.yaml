apiVersion: v2
name: pipevol-csi
description: The CSI driver for a pipevol cluster whose daemons run on the hosts
version: 0.6.0
appVersion: 0.6.0
kubeVersion: ">=1.34.0-0"
