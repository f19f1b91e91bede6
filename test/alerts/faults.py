"""One function for each fault. It starts its cluster and causes the fault, and may keep running."""
import hashlib
import json
import os
import shutil
import subprocess
import time
import urllib.request

from cluster import wait_until

FAULTS = {}
THREE_NODES = (None,) * 3


def register_fault(*expected_alerts, forbidden_alerts=(), **layout):
    def add_fault(function):
        FAULTS[function.__name__.replace("_", "-")] = (function, layout, expected_alerts, forbidden_alerts)
        return function
    return add_fault


def write_steadily(cluster):
    cluster.start_command("bench", "wallet", "--wallet-count", 100, "--range-count", 1, "--rate", 5, "--duration", "1h", "--quiet")


@register_fault(forbidden_alerts=[".*"])
def inject_no_fault(cluster):
    cluster.start_nodes()
    cluster.start_command("backup", "--follow", "--output", cluster.directory / "backup")
    cluster.start_command("watch", "a", "b", stdout=subprocess.DEVNULL)


@register_fault(forbidden_alerts=[".*"], store_zones=THREE_NODES)
def stop_store_in_maintenance(cluster):
    cluster.start_nodes()
    cluster.run_command("node", "maintain", cluster.stores[0].address, "--ttl", "1h")
    cluster.stores[0].process.terminate()


@register_fault("PerkvNoMetaLeader", "PerkvNodeDown")
def kill_meta(cluster):
    cluster.start_nodes()
    cluster.members[0].kill_process()


@register_fault("PerkvMetaMembersLagging", "PerkvStoresDown", "PerkvRangesUnderReplicated", "PerkvNodeDown",
                meta_zones=THREE_NODES, store_zones=THREE_NODES)
def kill_member_and_store(cluster):
    cluster.start_nodes()
    cluster.members[0].kill_process()
    time.sleep(15)
    cluster.stores[0].kill_process()


@register_fault("PerkvRangesUnavailable", store_zones=THREE_NODES)
def kill_two_stores(cluster):
    cluster.start_nodes()
    for store in cluster.stores[:2]:
        store.kill_process()


@register_fault("PerkvPossibleDataLoss")
def lose_meta_disk(cluster):
    cluster.start_nodes()
    member = cluster.members[0]
    member.kill_process()
    shutil.rmtree(member.disk_path)
    member.start_process()
    cluster.run_command("recover", "meta", "--stores", cluster.stores[0].address, "--accept-data-loss")


@register_fault("PerkvDiskFull", "PerkvDiskSpaceLow")
def fill_store_disk(cluster):
    cluster.environment.mount_disk(cluster.stores[0].disk_path, 100)
    cluster.start_nodes()
    cluster.run_command("bench", "wallet", "--wallet-count", 20000, "--duration", "1s", "--rate", 10, "--quiet")
    time.sleep(60)  # The store flushes its tables.
    cluster.repeat_action(5, cluster.stores[0].fill_disk)


@register_fault("PerkvDiskFull")
def restart_store_on_full_disk(cluster):
    store = cluster.stores[0]
    cluster.environment.mount_disk(store.disk_path, 100)
    cluster.start_nodes()
    store.kill_process()
    (store.disk_path / "data" / "ballast").unlink()  # Another program has taken that space too.
    store.fill_disk()
    store.start_process()
    cluster.repeat_action(1, store.fill_disk)


@register_fault("PerkvDiskFull")
def fill_member_disk(cluster):
    cluster.environment.mount_disk(cluster.members[0].disk_path, 100)
    cluster.start_nodes()
    cluster.repeat_action(5, cluster.members[0].fill_disk)


@register_fault("PerkvNodeRestarting")
def crash_store_repeatedly(cluster):
    cluster.start_nodes()
    store = cluster.stores[0]
    cluster.repeat_action(45, lambda: (store.kill_process(), store.start_process()))


@register_fault("PerkvNodeSlow", "PerkvSlowLogSync", store_zones=THREE_NODES)
def delay_syncs_of_one_store(cluster):
    cluster.start_nodes()
    write_steadily(cluster)
    cluster.stores[0].delay_system_calls("fsync,fdatasync", 0.2)


@register_fault("PerkvSlowRequests", "PerkvSlowLogSync")
def delay_syncs_of_every_store(cluster):
    cluster.start_nodes()
    write_steadily(cluster)
    cluster.stores[0].delay_system_calls("fsync,fdatasync", 0.2)


@register_fault("PerkvStoresDown", store_zones=THREE_NODES)
def block_syncs_of_one_store(cluster):
    cluster.start_nodes()
    write_steadily(cluster)
    cluster.stores[0].delay_system_calls("fsync,fdatasync", 2000)


@register_fault("PerkvCompactionsBehind")
def block_compactions(cluster):
    store = cluster.stores[0]
    store.memory_limit = "64MiB"
    cluster.start_nodes()
    store.delay_system_calls("readahead,fadvise64", 2000)  # Compactions make those calls, and flushes do not.
    while store.read_metric("perkv_storage_read_amplification") <= 22:
        cluster.try_command("put", os.urandom(4).hex(), os.urandom(60_000).hex())


@register_fault("PerkvOverloaded")
def overload_store(cluster):
    """The store shares one CPU with a busy loop, so that its clients can outrun it."""
    pinning = ["taskset", "-c", min(os.sched_getaffinity(0))]
    cluster.stores[0].command_prefix = [*pinning, "nice", "-n", 3]
    cluster.start_nodes()
    cluster.environment.start_process([*pinning, "sh", "-c", "while :; do :; done"], cluster.directory / "loop.log")
    cluster.start_command("bench", "wallet", "--wallet-count", 10000, "--rate", 9000, "--process-count", 6, "--duration", "8m", "--quiet")


@register_fault("PerkvZoneLossNotSurvivable", meta_zones=("a", "b", "c"), store_zones=("a", "a", "b"))
def use_two_store_zones(cluster):
    cluster.start_nodes()


@register_fault("PerkvZoneLossNotSurvivable", meta_zones=("a",), store_zones=("a", "b", "c"))
def use_one_member_with_zones(cluster):
    cluster.start_nodes()


@register_fault("PerkvOracleClockOffset")
def advance_oracle(cluster):
    """Restores an empty backup whose timestamp is an hour ahead, which leaves the oracle as a corrected clock does."""
    cluster.start_nodes()
    backup_path = cluster.directory / "backup"
    cluster.run_command("backup", "--output", backup_path)
    manifest = json.loads((backup_path / "manifest.json").read_text())
    manifest.update(timestamp=int(time.time() + 3600) * 1000 << 18, sha256="")
    manifest["sha256"] = hashlib.sha256(json.dumps(manifest, separators=(",", ":")).encode()).hexdigest()
    (backup_path / "manifest.json").write_text(json.dumps(manifest))
    cluster.run_command("restore", "--input", backup_path)


@register_fault("PerkvBackupLagging")
def kill_backup(cluster):
    cluster.start_nodes()
    backup = cluster.start_command("backup", "--follow", "--output", cluster.environment.directory / "killed-backup")
    wait_until("a backup", lambda: cluster.get_status()["backups"])
    time.sleep(60)
    backup.kill()


@register_fault("PerkvStandbyLagging")
def kill_applier(cluster):
    """Follows the backup of inject_no_fault."""
    cluster.start_nodes()
    backup_path = cluster.environment.directory / "inject-no-fault" / "backup"
    wait_until("the source's backup", backup_path.exists, 600)
    applier = cluster.start_command("restore", "--follow", "--input", backup_path)
    wait_until("a standby", lambda: "the cluster is a standby" in (cluster.directory / "commands.log").read_text())
    applier.kill()


@register_fault("PerkvGarbageCollectionStalled")
def forget_hold(cluster):
    cluster.start_nodes("--gc-retention", "5s")
    cluster.run_command("snapshot", "hold", "forgotten")


@register_fault("PerkvChangeFeedLagging")
def block_consumer(cluster):
    cluster.start_nodes("--gc-retention", "1m")
    cluster.start_command("watch", "a", "b", stdout=subprocess.PIPE)
    time.sleep(10)
    for index in range(4):
        cluster.run_command("put", f"a{index}", "x" * 100_000)


@register_fault("PerkvChangeFeedLagging")
def kill_consumer_with_hold(cluster):
    cluster.start_nodes()
    address = cluster.environment.allocate_address()
    gateway = cluster.start_command("gateway", "--listen", address)
    time.sleep(10)
    body = json.dumps({"holdName": "fraud", "holdTtlMs": "86400000"}).encode()
    urllib.request.urlopen(urllib.request.Request(f"http://{address}/perkv.v1.Gateway/WatchPage", body, {"Content-Type": "application/json"})).close()
    gateway.kill()


@register_fault("PerkvUpgradeNotFinalized")
def omit_finalization(cluster):
    cluster.binary = cluster.environment.arguments.previous_perkv
    cluster.start_nodes()
    cluster.binary = cluster.environment.arguments.perkv
    for node in cluster.nodes:
        node.process.terminate()
        node.process.wait()
        node.start_process()


@register_fault("PerkvCertificateExpiring", "PerkvNodeDown")
def let_certificate_expire(cluster):
    """The alert must still fire at the end, when the expired certificate fails every scrape."""
    directory = cluster.environment.directory / "certs"
    (directory / "ca.cnf").write_text(
        f"[ca]\ndefault_ca=d\n[d]\ndatabase={directory}/index\nnew_certs_dir={directory}\nrand_serial=yes\ndefault_md=sha256\npolicy=p\n"
        "copy_extensions=copy\n[p]\ncommonName=supplied\norganizationalUnitName=supplied\n")
    (directory / "index").touch()
    for command in [
        "req -new -key node.key -subj /CN=node/OU=node -addext subjectAltName=DNS:localhost,IP:127.0.0.1 -out node.csr",
        "ca -batch -notext -config ca.cnf -cert ca.crt -keyfile ca.key -in node.csr -out node.crt -enddate "
        + time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + 180)),
    ]:
        subprocess.run(["openssl", *command.split()], cwd=directory, check=True, capture_output=True)
    cluster.tls_flags = ["--certs-directory", str(directory)]
    cluster.start_nodes()
