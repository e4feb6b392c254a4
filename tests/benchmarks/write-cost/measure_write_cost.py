#!/usr/bin/env python3
"""Measures the CPU time of a committed write on a new three-node cluster with many clients.

It runs on any release from 0.6.0, and fails unless the store and its backup equal the clients'
histories. The last line of the output is a JSON document. See docs/benchmarks.md.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
# A compiler thread that exited would take its CPU time out of the per-thread counters.
JVM_OPTIONS = ["-Xmx2g", "-XX:ActiveProcessorCount=3", "-XX:-UseDynamicNumberOfCompilerThreads"]
RAMP_UP_SECONDS = 4
START_MARGIN_SECONDS = 3

Counters = Counter[tuple[str, ...]]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--program", type=Path, default=SCRIPT_DIRECTORY.parents[2] / "bin/tidemark", help="bin/tidemark of a checkout or a distribution")
    parser.add_argument("--client-program", type=Path, help="another release for the clients")
    parser.add_argument("--clients", type=int, default=36, help="independent clients, all in one JVM")
    parser.add_argument("--rate", type=int, default=4000, help="writes per second of all clients")
    parser.add_argument("--client-interval", default="20ms", help="client.batch_interval; a client of 300 nodes reaches 20ms")
    parser.add_argument("--warm-up", type=int, default=120, help="seconds of unmeasured load")
    parser.add_argument("--duration", type=int, default=30, help="seconds of measured load")
    parser.add_argument("--base-port", type=int, default=16500, help="the first port of the cluster")
    parser.add_argument("--cluster-option", action="append", default=[], help="an argument for 'cluster up'")
    parser.add_argument("--client-jvm-option", action="append", default=[], help="a JVM option for the clients")
    parser.add_argument("--profiler", type=Path, help="libasyncProfiler.so; writes PROCESS.collapsed to the working directory")
    return parser.parse_args()


def run_command(arguments: argparse.Namespace, *command: object) -> Any:
    """Runs a tidemark command and returns its JSON output."""
    return json.loads(subprocess.check_output([arguments.program, *map(str, command), "--json"]))


def start_cluster(arguments: argparse.Namespace, directory: Path) -> Any:
    """Starts the cluster and a task, and returns the output of 'cluster status'."""
    run_command(
        arguments, "cluster", "up", "--directory", directory, "--base-port", arguments.base_port,
        "--nodes=3", "--regions=6000", "--compactors=0", "--coordinators=1", "--metadata-servers=1", "--placement-servers=1",
        *[f"--jvm-option=node:{option}" for option in JVM_OPTIONS], *arguments.cluster_option,
    )
    status = run_command(arguments, "cluster", "status", "--directory", directory)
    os.environ.update(status["environment"], TIDEMARK_CLUSTER=status["config_path"])
    run_command(arguments, "task", "start", "main", "--storage", status["storage_url"], "--flush-interval=160ms")
    return status


def start_clients(arguments: argparse.Namespace, java: Path) -> subprocess.Popen[str]:
    root_directory = (arguments.client_program or arguments.program).resolve().parents[1]
    is_checkout = (root_directory / "pom.xml").exists()
    library_directory = root_directory / ("tools/cli/target/lib" if is_checkout else "lib")
    command = [
        java, "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow", "-XX:+UseCompactObjectHeaders",
        *JVM_OPTIONS, *arguments.client_jvm_option, "-cp", f"{library_directory}/*",
        SCRIPT_DIRECTORY / "ManyClients.java", str(arguments.clients),
    ]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def start_load(arguments: argparse.Namespace, clients: subprocess.Popen[str], file_prefix: Path, seed: int, ramp_up_seconds: int, seconds: int) -> None:
    print(
        file_prefix, seed, f"--rate={arguments.rate // arguments.clients}", f"--ramp-up={ramp_up_seconds}s", f"--duration={seconds}s",
        f"--set=client.batch_interval={arguments.client_interval}", sep="\t", file=clients.stdin, flush=True,
    )


def await_load(clients: subprocess.Popen[str], file_prefix: Path) -> list[Any]:
    """Waits for the end of the load, and returns the result of each client."""
    assert clients.stdout is not None
    status_lines = (line.strip() for line in clients.stdout if line.startswith("exit_status="))
    if next(status_lines, None) != "exit_status=0":
        logs = "".join(path.read_text() for path in file_prefix.parent.glob(f"{file_prefix.name}-*.log"))
        sys.exit(f"a client failed:\n{logs}")
    return [json.loads(path.read_text()) for path in file_prefix.parent.glob(f"{file_prefix.name}-*.json")]


def read_counters(pids_by_name: dict[str, int]) -> Counters:
    """Returns the CPU microseconds of each role and kind of thread, and the thread switches."""
    counters: Counters = Counter()
    for name, pid in pids_by_name.items():
        role = re.sub(r"-\d+$", "", name)
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
        counters["cpu", role] += (int(fields[11]) + int(fields[12])) * 1_000_000 // os.sysconf("SC_CLK_TCK")
        for task in Path(f"/proc/{pid}/task").iterdir():
            try:
                run_nanos, _, switch_count = map(int, (task / "schedstat").read_text().split())
                thread_kind = re.sub(r"[\d#-]+", "", (task / "comm").read_text().strip())
            except OSError:
                continue  # The thread has exited.
            counters["cpu", role, thread_kind] += run_nanos // 1000
            counters["switches", role] += switch_count
            counters["switches", role, thread_kind] += switch_count
            counters["compiler", role] += run_nanos // 1000 if "CompilerThre" in thread_kind else 0
    return counters


def control_profiler(arguments: argparse.Namespace, java: Path, pids_by_name: dict[str, int], command: str) -> None:
    if arguments.profiler:
        for name, pid in pids_by_name.items():
            if name.startswith(("node", "client")):
                request = [java.with_name("jcmd"), str(pid), "JVMTI.agent_load", arguments.profiler, f'"{command.format(name=name)}"']
                subprocess.run(request, stdout=subprocess.DEVNULL, check=True)


def check_state(arguments: argparse.Namespace, directory: Path, storage_url: str) -> None:
    """Fails unless the store and the backup have the state that the histories imply."""
    stored = run_command(arguments, "kv", "checksum")
    timestamp = stored["read_ts"]
    run_command(arguments, "workload", "checksum", "--at", timestamp, "--compare", stored["checksum"], "--history", *directory.glob("*.history"))
    run_command(arguments, "task", "wait", "main", "--until", timestamp)
    exported = subprocess.check_output([arguments.program, "export", "--storage", storage_url, "--task=main", "--to", timestamp, "--encoding=hex"])
    if exported != subprocess.check_output([arguments.program, "kv", "scan", "--at", timestamp, "--encoding=hex"]):
        sys.exit(f"the backup differs from the store at {timestamp}")


def summarize_run(usage: Counters, seconds: float, results: list[Any]) -> dict[str, float]:
    """Prints the cost of each kind of thread, and returns the figures of the run."""
    rate = sum(result["committed_writes_per_second"] for result in results)
    write_count = rate * seconds
    figures = {"committed_writes_per_second": round(rate)}
    for role in ("node", "client"):
        threads = [(key[2], micros / write_count) for key, micros in usage.most_common() if key[:2] == ("cpu", role) and len(key) == 3]
        print(f"{role} threads, µs (switches) a write:", ", ".join(
            f"{kind} {micros:.1f} ({usage['switches', role, kind] / write_count:.2f})" for kind, micros in threads if micros >= 1))
        figures[f"{role}_cpu_microseconds"] = round(usage["cpu", role] / write_count, 1)
        figures[f"{role}_compiler_microseconds"] = round(usage["compiler", role] / write_count, 1)
        figures[f"{role}_switches"] = round(usage["switches", role] / write_count, 2)
    figures["placement_cpu_microseconds"] = round(usage["cpu", "placement"] / write_count, 1)
    for percentile in ("p50", "p99"):
        name = f"commit_latency_{percentile}_seconds"
        figures[name] = round(statistics.median(result[name] for result in results), 4)
    return figures


def measure_cost(arguments: argparse.Namespace, directory: Path) -> dict[str, float]:
    status = start_cluster(arguments, directory / "cluster")
    pids_by_name = {process["name"]: process["pid"] for process in status["processes"]}
    java = Path(f"/proc/{pids_by_name['node-1']}/exe").resolve()
    with start_clients(arguments, java) as clients:
        pids_by_name["client"] = clients.pid
        start_load(arguments, clients, directory / "warm-up", 1000, arguments.warm_up // 2, arguments.warm_up // 2)
        await_load(clients, directory / "warm-up")
        control_profiler(arguments, java, pids_by_name, "start,event=cpu,interval=2ms,threads")
        start_load(arguments, clients, directory / "measured", 2000, RAMP_UP_SECONDS, START_MARGIN_SECONDS + arguments.duration)
        time.sleep(RAMP_UP_SECONDS + START_MARGIN_SECONDS)
        start_time, start_counters = time.monotonic(), read_counters(pids_by_name)
        time.sleep(arguments.duration)
        seconds, usage = time.monotonic() - start_time, read_counters(pids_by_name)
        usage.subtract(start_counters)
        results = await_load(clients, directory / "measured")
        control_profiler(arguments, java, pids_by_name, f"stop,collapsed,threads,file={Path.cwd()}/{{name}}.collapsed")
    check_state(arguments, directory, status["storage_url"])
    return summarize_run(usage, seconds, results)


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="write-cost-") as directory:
        try:
            figures = measure_cost(arguments, Path(directory))
        finally:
            subprocess.run([arguments.program, "cluster", "down", "--directory", f"{directory}/cluster"], stdout=subprocess.DEVNULL, check=False)
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
