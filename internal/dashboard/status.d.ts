// The fields of /api/status and /api/history that the page reads. TestDeclaredFieldsExist compares them with the Go types.

export interface Report {
  time_ms: number;
  status?: Status;
  error?: string;
  has_no_leader?: boolean;
}

export interface Status {
  cluster_id: string;
  oracle_leader_address: string;
  range_count: number;
  under_replicated_range_count: number;
  unavailable_range_count: number;
  lock_count: number;
  read_safe_point: string;
  gc_safe_point: string;
  outcome_safe_point: string;
  settings: Settings;
  upgrade: Upgrade;
  meta_members: ClusterNode[];
  stores: ClusterNode[];
  holds: Hold[];
  hottest_ranges: Range[];
  hottest_keys: HotKey[];
  problems: string[];
}

export interface Settings {
  replica_count: number;
  gc_retention_ms: number;
  outcome_retention_ms: number;
}

export interface Upgrade {
  cluster_version: number;
  is_finalized: boolean;
  summary: string;
  inactive_safety_fixes: string[];
}

export interface ClusterNode {
  node_id: number;
  address: string;
  http_address: string;
  zone: string;
  state: string;
  is_live: boolean;
  health: string;
  slow_cause: string;
  excess_latency_ms: number;
  version: string;
  maintenance_ttl_ms: number;
  leader_count: number;
  replica_count: number;
  lock_count: number;
  used_bytes: number;
  available_bytes: number;
  reads_per_second: number;
  commits_per_second: number;
  read_p99_ms: number;
  commit_p99_ms: number;
}

export interface Hold {
  name: string;
  timestamp: string;
  remaining_ttl_ms: number;
}

export interface Range {
  start_key: string;
  end_key: string;
  leader_node_id: number;
  size_bytes: number;
  load: number;
}

export interface HotKey {
  key: string;
  writes_per_second: number;
}

export interface HistoryReport {
  history?: History;
  error?: string;
}

export interface History {
  events: ClusterEvent[];
  omitted_event_count: number;
  clients: ClientLoad[];
  samples: Sample[];
  sample_interval_ms: number;
}

export interface ClusterEvent {
  time: string;
  kind: string;
  node_id: number;
  address: string;
  count: number;
  duration_ms: number;
  summary: string;
}

export interface ClientLoad {
  name: string;
  read_count: number;
  write_count: number;
  bulk_count: number;
  error_count: number;
  read_p99_ms: number;
  write_p99_ms: number;
}

export interface Sample {
  time_ms: number;
  reads_per_second: number;
  commits_per_second: number;
  read_p99_ms: number;
  commit_p99_ms: number;
  client_read_p99_ms: number;
  client_write_p99_ms: number;
}
