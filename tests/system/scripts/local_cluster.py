"""A temporary cluster with an optional backup task, for the load scripts in this directory."""

import contextlib
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path


def add_cluster_options(parser):
    parser.add_argument("--executable", default="bin/tidemark")
    parser.add_argument("--base-port", type=int, default=14600)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--no-task", action="store_true", help="run no backup task")
    parser.add_argument("cluster_options", nargs="*", help="options for `cluster up`, after --")


def get_percentile(values, percent):
    return round(sorted(values)[min(len(values) - 1, len(values) * percent // 100)], 3) if values else None


class LocalCluster:
    def __init__(self, options, directory):
        self.options = options
        self.directory = directory
        self.storage_url = (directory / "backup").as_uri()
        self.checkpoint_path = None
        self.node_pids = []
        self.clients = []

    def run_command(self, *arguments):
        command = [self.options.executable, *map(str, arguments), "--json"]
        return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)

    def start_client(self, *arguments, launcher=()):
        command = [*launcher, self.options.executable, *map(str, arguments)]
        self.clients.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))

    def stop_clients(self):
        for client in self.clients:
            client.kill()

    def start_task(self):
        (self.directory / "backup").mkdir()
        task = self.run_command("task", "start", "main", "--storage", self.storage_url)
        self.run_command("task", "wait", "main", "--until", "now")
        self.checkpoint_path = self.directory / "backup" / "main" / task["incarnation"] / "checkpoint.json"

    def sample_lag(self, lags):
        """Sleeps for 100 ms, and then appends the lag in seconds if there is a task."""
        time.sleep(0.1)
        if self.checkpoint_path:
            checkpoint_ts = int(json.loads(self.checkpoint_path.read_text())["checkpoint_ts"])
            lags.append(time.time() - (checkpoint_ts >> 18) / 1000)

    def read_node_cpu_seconds(self):
        fields = [Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split() for pid in self.node_pids]
        return sum(int(field[11]) + int(field[12]) for field in fields) / os.sysconf("SC_CLK_TCK")

    def compute_checksum(self):
        """Returns the result of `kv checksum`. Raises RuntimeError if the backup has another state at that time."""
        state = self.run_command("kv", "checksum")
        if self.checkpoint_path:
            self.run_command("task", "wait", "main", "--until", state["read_ts"])
            backup = self.run_command("backup", "verify", "--storage", self.storage_url, "--task", "main",
                                      "--to", state["read_ts"])
            if backup["checksum"] != state["checksum"]:
                raise RuntimeError(f"the backup has checksum {backup['checksum']}, and the cluster {state}")
        return state


@contextlib.contextmanager
def start_cluster(options, split_keys):
    with tempfile.TemporaryDirectory(prefix="tidemark-load-") as name:
        cluster = LocalCluster(options, Path(name))
        split_path, cluster_directory = cluster.directory / "split-keys", cluster.directory / "cluster"
        split_path.write_text("".join(key.encode().hex() + "\n" for key in split_keys))
        os.environ["TIDEMARK_CLUSTER"] = str(cluster_directory / "cluster.toml")
        try:
            status = cluster.run_command(
                "cluster", "up", "--directory", cluster_directory, "--no-object-store", "--nodes", options.nodes,
                "--split-keys", split_path, "--base-port", options.base_port, "--compactors=0", "--coordinators=1",
                "--metadata-servers=1", "--placement-servers=1", *options.cluster_options)
            cluster.node_pids = [process["pid"] for process in status["processes"] if process["role"] == "node"]
            if not options.no_task:
                cluster.start_task()
            yield cluster
        finally:
            cluster.stop_clients()
            cluster.run_command("cluster", "down", "--directory", cluster_directory)
