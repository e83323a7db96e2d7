# One server and client, which contacts no other address.

data_dir             = "/opt/nomad/data"
bind_addr            = "10.0.2.15"
disable_update_check = true

server {
  enabled          = true
  bootstrap_expect = 1
  heartbeat_grace  = "5m"
}

client {
  enabled           = true
  servers           = ["10.0.2.15"]
  network_interface = "eth0"
  cpu_total_compute = 4000
  chroot_env        = { "/bin" = "/bin" }

  options = {
    "fingerprint.denylist" = "env_aws,env_gce,env_azure,env_digitalocean,consul,vault"
    # A new file system belongs to root, so the test's task runs as root.
    "user.denylist" = ""
  }
}

consul {
  auto_advertise   = false
  server_auto_join = false
  client_auto_join = false
}

plugin "raw_exec" {
  config {
    enabled = true
  }
}
