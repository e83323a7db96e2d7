# An example for `nomad volume create`. See docs/nomad.md.

id           = "db"
name         = "db"
type         = "csi"
plugin_id    = "pipevol"
capacity_min = "1GiB"

capability {
  access_mode     = "single-node-writer"
  attachment_mode = "file-system"
}

mount_options {
  fs_type     = "ext4"
  mount_flags = ["discard"]
}

parameters {
  replicas = "3"
}
