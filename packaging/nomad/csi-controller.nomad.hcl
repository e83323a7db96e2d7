# The controller service of the CSI driver. See docs/nomad.md.

job "pipevol-csi-controller" {
  priority = 90

  group "controller" {
    task "plugin" {
      driver = "raw_exec"

      config {
        command = "/usr/bin/pipevol"
        args    = ["csi", "--config", "${NOMAD_SECRETS_DIR}/client.toml"]
      }

      template {
        destination = "${NOMAD_SECRETS_DIR}/client.toml"
        perms       = "600"
        data        = "{{ with nomadVar \"nomad/jobs/pipevol-csi-controller\" }}{{ .config }}{{ end }}"
      }

      csi_plugin {
        id   = "pipevol"
        type = "controller"
      }

      resources {
        cpu    = 100
        memory = 128
      }
    }
  }
}
