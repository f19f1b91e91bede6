"""Runs perkv clusters as processes on loopback, for check.py."""
import json
import pathlib
import subprocess
import threading
import time
import urllib.request


def wait_until(description, is_done, timeout_seconds=120):
    deadline = time.monotonic() + timeout_seconds
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout_seconds={timeout_seconds}: {description}")
        time.sleep(0.5)


class Environment:
    """Owns the ports, processes and mounts of one run."""

    def __init__(self, arguments, directory):
        self.arguments, self.directory = arguments, pathlib.Path(directory)
        self.ports, self.processes, self.mount_paths = iter(range(arguments.base_port, 65536)), [], []
        self.mutex, self.has_ended = threading.Lock(), threading.Event()

    def allocate_address(self):
        return f"127.0.0.1:{next(self.ports)}"

    def start_process(self, command, log_path, **options):
        with self.mutex, open(log_path, "ab") as log_file:
            if self.has_ended.is_set():
                raise InterruptedError("the run has ended")
            self.processes.append(subprocess.Popen(list(map(str, command)), **{"stdout": log_file, "stderr": log_file, **options}))
            return self.processes[-1]

    def mount_disk(self, path, size_mib):
        path.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", path], check=True)
        self.mount_paths.append(path)

    def release_resources(self):
        with self.mutex:
            self.has_ended.set()
        for process in reversed(self.processes):
            process.kill()
            process.wait()
        for path in self.mount_paths:
            subprocess.run(["umount", path], check=True)


class Node:
    def __init__(self, cluster, role, index, zone):
        self.cluster, self.role, self.zone, self.process, self.memory_limit = cluster, role, zone, None, "256MiB"
        self.address, self.http_address = cluster.environment.allocate_address(), cluster.environment.allocate_address()
        self.http_address = self.http_address.replace("127.0.0.1", "localhost")
        self.disk_path, self.command_prefix = cluster.directory / f"{role}{index}", []

    def start_process(self):
        cluster = self.cluster
        self.process = cluster.environment.start_process([
            *self.command_prefix, cluster.binary, self.role, "--data-directory", self.disk_path / "data", "--listen", self.address,
            "--http-listen", self.http_address, "--join", cluster.endpoints, "--memory-limit", self.memory_limit, "--max-procs", "1",
            *cluster.tls_flags, *(["--zone", self.zone] if self.zone else []),
        ], self.disk_path.with_suffix(".log"))

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    def delay_system_calls(self, names, delay_seconds):
        self.cluster.environment.start_process([
            "strace", "-f", "-qq", "-o", "/dev/null", "-p", self.process.pid, "-e", f"trace={names}",
            "-e", f"inject={names}:delay_enter={round(delay_seconds * 1e6)}",
        ], self.disk_path.with_suffix(".strace.log"))

    def read_metric(self, name):
        with urllib.request.urlopen(f"http://{self.http_address}/metrics") as response:
            return next(float(line.split()[1]) for line in response.read().decode().splitlines() if line.startswith(name + " "))

    def fill_disk(self):
        subprocess.run(["dd", "if=/dev/zero", f"of={self.disk_path}/filler", "bs=64k", "oflag=append", "conv=notrunc"], capture_output=True)


class Cluster:
    """One Prometheus job. A zone of None omits --zone."""

    def __init__(self, environment, name, meta_zones=(None,), store_zones=(None,)):
        self.environment, self.job, self.directory = environment, f"perkv-{name}", environment.directory / name
        self.directory.mkdir()
        self.binary, self.tls_flags = environment.arguments.perkv, []
        self.members = [Node(self, "meta", index, zone) for index, zone in enumerate(meta_zones)]
        self.stores = [Node(self, "store", index, zone) for index, zone in enumerate(store_zones)]
        self.nodes, self.endpoints = self.members + self.stores, ",".join(member.address for member in self.members)

    def start_nodes(self, *settings):
        for node in self.nodes:
            node.start_process()
        wait_until("perkv init", lambda: self.try_command("init", "--replica-count", min(len(self.stores), 3), *settings))
        wait_until("a write", lambda: self.try_command("put", "key", "value") and self.try_command("delete", "key"))

    def build_command(self, *arguments):
        return [self.binary, *map(str, arguments), "--endpoints", self.endpoints, *self.tls_flags]

    def try_command(self, *arguments):
        return self.start_command(*arguments).wait() == 0

    def run_command(self, *arguments):
        wait_until(f"perkv {arguments} in {self.job}", lambda: self.try_command(*arguments))

    def start_command(self, *arguments, **options):
        return self.environment.start_process(self.build_command(*arguments), self.directory / "commands.log", **options)

    def get_status(self):
        return json.loads(subprocess.check_output(self.build_command("status", "--json")))

    def repeat_action(self, interval_seconds, action):
        while not self.environment.has_ended.wait(interval_seconds):
            action()
