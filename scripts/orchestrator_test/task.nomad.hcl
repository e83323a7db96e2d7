# Runs a shell script with a volume at /data.

variable "volume" {}
variable "script" {}

job "task" {
  type = "batch"

  group "task" {
    restart {
      attempts = 0
    }

    reschedule {
      attempts = 0
    }

    volume "data" {
      type            = "csi"
      source          = var.volume
      access_mode     = "single-node-writer"
      attachment_mode = "file-system"
    }

    task "task" {
      driver = "exec"
      user   = "root"

      config {
        command = "/bin/sh"
        args    = ["-exc", var.script]
      }

      volume_mount {
        volume      = "data"
        destination = "/data"
      }
    }
  }
}
