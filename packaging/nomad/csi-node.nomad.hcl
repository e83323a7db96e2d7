# The node service of the CSI driver, on every client. See docs/nomad.md.

variable "data_dir" {
  description = "The data_dir of the Nomad clients"
  default     = "/opt/nomad/data"
}

job "pipevol-csi-node" {
  type     = "system"
  priority = 90

  group "node" {
    restart {
      mode = "delay"
    }

    task "plugin" {
      driver = "raw_exec"

      config {
        command = "/usr/bin/pipevol"
        args    = ["csi", "--config", "/etc/pipevol/csi.toml"]
      }

      csi_plugin {
        id   = "pipevol"
        type = "node"
        # The task has no mount namespace, so it needs the directory's path on the host.
        stage_publish_base_dir = "${var.data_dir}/client/csi/node/pipevol"
      }

      resources {
        cpu    = 100
        memory = 256
      }
    }
  }
}
