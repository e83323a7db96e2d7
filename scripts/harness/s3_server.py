"""A MinIO server on a loopback port, with one bucket."""

import contextlib
import dataclasses
import os
from collections.abc import Iterator
from pathlib import Path

from .commands import BackgroundCommand, run_command, wait_until
from .system import select_free_ports

ACCESS_KEY, SECRET_KEY = "script-access-key", "script-secret-key"


@dataclasses.dataclass
class S3Server:
    endpoint: str
    # What follows the name in `backup target add`. The target is encrypted.
    target_arguments: list[str]


@contextlib.contextmanager
def start_s3_server(directory: Path) -> Iterator[S3Server]:
    (directory / "data/bucket").mkdir(parents=True)
    credentials, key = directory / "credentials", directory / "key"
    credentials.write_text(
        f"[default]\naws_access_key_id={ACCESS_KEY}\naws_secret_access_key={SECRET_KEY}\n"
    )
    key.write_text(os.urandom(32).hex())
    address = f"127.0.0.1:{select_free_ports(1)[0]}"
    endpoint = f"http://{address}"
    settings = {"MINIO_ROOT_USER": ACCESS_KEY, "MINIO_ROOT_PASSWORD": SECRET_KEY}
    settings |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "HOME": str(directory)}
    command = ["minio", "server", "--quiet", "--address", address, directory / "data"]
    check = f"curl --noproxy '*' -sf {endpoint}/minio/health/cluster && echo ready; true"
    arguments = ["s3://bucket/t", "--endpoint", endpoint, "--credentials-file", str(credentials)]
    with BackgroundCommand(command, env=os.environ | settings):
        wait_until(lambda: run_command(["sh", "-c", check]), "MinIO serves")
        yield S3Server(endpoint, [*arguments, "--key-file", str(key)])
