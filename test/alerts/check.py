#!/usr/bin/env -S python3 -B
"""Causes the fault of each alert rule in a cluster of real processes, and waits until a real Prometheus fires that alert.

It needs root for tmpfs mounts, strace, openssl, 4 GiB of memory and about 25 minutes. Only the durations of an hour or more are shortened.
"""
import argparse
import fnmatch
import json
import pathlib
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request

from cluster import Cluster, Environment
from faults import FAULTS

RULES_PATH = pathlib.Path(__file__).resolve().parents[2] / "deploy/prometheus/alerts.yml"
SHORTENED_DURATIONS = {"for: 24h": "for: 5m", "for: 1h": "for: 5m", "26 * 3600": "600"}
POLL_INTERVAL_SECONDS = 15


def start_prometheus(environment, clusters):
    """Returns its address."""
    directory, address, rules = environment.directory, environment.allocate_address(), RULES_PATH.read_text()
    for duration, shortened in SHORTENED_DURATIONS.items():
        rules = rules.replace(duration, shortened)
    (directory / "alerts.yml").write_text(rules)
    subprocess.run([environment.arguments.perkv, "certs", "create", "--certs-directory", directory / "certs"], check=True, capture_output=True)
    tls_config = {"ca_file": "certs/ca.crt", "cert_file": "certs/readonly.crt", "key_file": "certs/readonly.key"}
    (directory / "prometheus.yml").write_text(json.dumps({
        "global": {"scrape_interval": "15s", "evaluation_interval": "15s"}, "rule_files": ["alerts.yml"],
        "scrape_configs": [{
            "job_name": cluster.job, "static_configs": [{"targets": [node.http_address for node in cluster.nodes]}],
            **({"scheme": "https", "tls_config": tls_config} if "certificate" in cluster.job else {}),
        } for cluster in clusters],
    }))
    environment.start_process([
        environment.arguments.prometheus, f"--config.file={directory}/prometheus.yml", f"--storage.tsdb.path={directory}/tsdb",
        f"--web.listen-address={address}",
    ], directory / "prometheus.log")
    return address


def list_firing_alerts(address):
    with urllib.request.urlopen(f"http://{address}/api/v1/alerts") as response:
        alerts = json.load(response)["data"]["alerts"]
    return {(alert["labels"]["job"], alert["labels"]["alertname"]) for alert in alerts if alert["state"] == "firing"}


def cause_fault(inject_fault, cluster, failed_jobs):
    try:
        inject_fault(cluster)
    except Exception:
        if not cluster.environment.has_ended.is_set():
            failed_jobs.append(cluster.job)
            print(f"{cluster.job}: {traceback.format_exc()}", flush=True)


def check_alerts(environment, faults):
    """Returns whether each expected alert has fired and none of the forbidden ones."""
    clusters = {name: Cluster(environment, name, **layout) for name, (_, layout, _, _) in faults.items()}
    address, start_time, failed_jobs = start_prometheus(environment, clusters.values()), time.monotonic(), []
    for name, (inject_fault, _, _, _) in faults.items():
        threading.Thread(target=cause_fault, args=(inject_fault, clusters[name], failed_jobs), daemon=True).start()
        time.sleep(1)
    expected = {(clusters[name].job, alert) for name, (_, _, alerts, _) in faults.items() for alert in alerts}
    fired, firing = set(), set()
    while not expected <= fired and time.monotonic() - start_time < environment.arguments.timeout_minutes * 60:
        time.sleep(POLL_INTERVAL_SECONDS)
        firing = list_firing_alerts(address)
        for job, alert in sorted(firing - fired):
            print(f"{time.monotonic() - start_time:5.0f} s {job} {alert}{'' if (job, alert) in expected else ' (additional)'}", flush=True)
        fired |= firing
    violations = [f"{job} could not cause its fault" for job in failed_jobs]
    # Only the overload ends by itself.
    violations += [f"{alert} does not fire in {job}" for job, alert in sorted(expected - firing - {pair for pair in fired if "Overloaded" in pair[1]})]
    for name, (_, _, _, patterns) in faults.items():
        violations += [f"{alert} has fired in {job}" for job, alert in sorted(fired)
                       if job == clusters[name].job and any(re.fullmatch(pattern, alert) for pattern in patterns)]
    print("\n".join(violations) or f"{len(expected)} expected alerts have fired")
    return not violations


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--perkv", required=True, help="path of the binary")
    parser.add_argument("--previous-perkv", required=True, help="path of the previous release's binary")
    parser.add_argument("--prometheus", default="prometheus", help="path of the Prometheus server")
    parser.add_argument("--base-port", type=int, default=22000, help="the first of 200 free ports")
    parser.add_argument("--timeout-minutes", type=int, default=30)
    parser.add_argument("patterns", nargs="*", default=["*"], help=f"shell patterns of faults, among {', '.join(FAULTS)}")
    arguments = parser.parse_args()
    covered = {alert for _, _, alerts, _ in FAULTS.values() for alert in alerts}
    if missing := set(re.findall(r"alert: (\w+)", RULES_PATH.read_text())) - covered:
        sys.exit(f"faults.py has no fault for {sorted(missing)}")
    faults = {name: fault for name, fault in FAULTS.items() if any(fnmatch.fnmatch(name, pattern) for pattern in arguments.patterns)}
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with tempfile.TemporaryDirectory(prefix="perkv-alerts-") as directory:
        environment = Environment(arguments, directory)
        try:
            sys.exit(0 if check_alerts(environment, faults) else 1)
        finally:
            environment.release_resources()


if __name__ == "__main__":
    main()
