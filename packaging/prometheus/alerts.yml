# Alert rules for relaymesh. docs/operators/operating.md says what to do about each.
# Scrape every role with a job name that starts with "relaymesh". A bank or a carrier may load this same file:
# the rules for roles that it does not scrape stay silent.
groups:
  - name: relaymesh-mesh
    rules:
      - alert: CloseAtRisk
        expr: relaymesh_mesh_close_outlook{outlook=~"blocked|late|missed"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The close is {{ $labels.outlook }}. The dashboard lists the sessions that hold it up."
      - alert: GatewaySilent
        expr: relaymesh_mesh_gateway_silent == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The gateway of {{ $labels.bank }} has stopped reporting."
      - alert: MemberSilent
        expr: relaymesh_mesh_silent_members > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} members of the group of {{ $labels.bank }} have stopped reporting."
      - alert: ShardsUnserved
        expr: relaymesh_mesh_unserved_shards > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No member of {{ $labels.bank }} serves {{ $value }} of its shards."
      - alert: RelaysDown
        expr: relaymesh_mesh_relays{state="down"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} relays cannot be reached by their neighbours."
      - alert: LinksDifferFromMap
        expr: relaymesh_mesh_differing_links > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} links are slower or longer than the map says."
      - alert: RelaySuspect
        expr: max_over_time(relaymesh_mesh_suspect_accusers[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} banks name {{ $labels.relay }}, of the carrier {{ $labels.carrier }}, as suspect."
      - alert: SessionsDegraded
        expr: relaymesh_mesh_sessions{state="degraded"} > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} sessions would not survive z more failures."
      - alert: OneFailureFromRefusal
        expr: relaymesh_mesh_sessions_at_risk > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "One more failure would make {{ $value }} sessions of {{ $labels.bank }} refuse batches."
      - alert: SessionsSlowed
        expr: relaymesh_mesh_slowed_sessions > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} sessions are reserved less than they declared."
      # Under a gigabyte in ten minutes, fixed costs swamp the ratio and the money is small.
      - alert: BillAboveOptimum
        expr: |
          relaymesh_mesh_recent_dollars{scheme="billed"}
            / ignoring(scheme) (relaymesh_mesh_recent_dollars{scheme="optimum"} > 0) > 1.15
            and relaymesh_mesh_recent_payload_bytes > 1e9
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: 'The bill is {{ $value | printf "%.2f" }} times the optimum.'
      - alert: AdviceUnfinished
        expr: relaymesh_mesh_advice_final == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The coordinator has not finished planning the current map."

  - name: relaymesh-gateway
    rules:
      - alert: SessionStopped
        expr: relaymesh_session_state{state=~"infeasible|forked"} == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "The session to {{ $labels.to }} is {{ $labels.state }}, and refuses batches."
      # A large batch is not stuck while more of it leaves, unless it keeps beginning again.
      - alert: BatchesStuck
        expr: |
          relaymesh_outbox_pending_batches > 0
            and increase(relaymesh_outbox_receipted_bytes_total[2m]) == 0
            unless (delta(relaymesh_outbox_oldest_sent_bytes[2m]) > 0
              and resets(relaymesh_outbox_oldest_sent_bytes[4m]) == 0)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} batches for {{ $labels.to }} have had no receipt for five minutes."
      - alert: InboxFull
        expr: relaymesh_inbox_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The inbox has no room for batches from {{ $labels.from }}."
      - alert: BatchesUncollected
        expr: |
          relaymesh_inbox_uncollected_batches > 0
            and changes(relaymesh_inbox_collected_through[10m]) == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} batches from {{ $labels.from }} have not been collected for half an hour."
      - alert: FilesFailed
        expr: relaymesh_folders_failed_files > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} files are in failed/{{ $labels.peer }}."
      - alert: FilesWaiting
        expr: relaymesh_folders_waiting_files > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} files for {{ $labels.peer }} wait in the hot folders."
      - alert: FilesVanished
        expr: relaymesh_folders_vanished_files > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} files have vanished from inbox/{{ $labels.peer }}."
      # A gateway that restarts forgets the last report, and in a group any one member may get them.
      - alert: FoldersSilent
        expr: |
          count by (bank) (last_over_time(relaymesh_folders_report_age_seconds[7d]))
            unless on (bank) relaymesh_folders_report_age_seconds < 60
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The hot folders of {{ $labels.bank }} have stopped reporting."
      - alert: StoreNearLimit
        expr: relaymesh_store_limit_used / relaymesh_store_limit > 0.6
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The store of {{ $labels.instance }} is near its limit of {{ $labels.limit }}."
      - alert: BatchesWithOneCopy
        expr: relaymesh_outbox_one_copy_batches > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $labels.to }} has {{ $value }} of the batches sent to it."
      - alert: UndecodableGenerations
        # A hub's lesser peer has no series until its first.
        expr: |
          increase(relaymesh_inbox_undecodable_generations_total[5m]) > 0
            or (relaymesh_inbox_undecodable_generations_total > 0
              unless relaymesh_inbox_undecodable_generations_total offset 5m
              and on (instance) up offset 5m == 1)
        labels: {severity: warning}
        annotations:
          summary: "Generations from {{ $labels.from }} could not be decoded, and were refused."
      - alert: DiskFailed
        expr: relaymesh_disk_failed == 1
        labels: {severity: critical}
        annotations:
          summary: "A write or sync failed on {{ $labels.instance }}, which now confirms nothing."
      - alert: DiskFilling
        expr: predict_linear(relaymesh_disk_free_bytes[1h], 4 * 3600) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "At this pace the disk of {{ $labels.instance }} is full within four hours."
      - alert: GatewayDisplaced
        expr: relaymesh_gateway_displaced == 1
        labels: {severity: critical}
        annotations:
          summary: "Another process with the same key has taken the place of {{ $labels.instance }}."
      - alert: GroupWeakened
        expr: relaymesh_group_member_answers == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not hear member {{ $labels.member }} of its group."
      - alert: MemberImpaired
        expr: relaymesh_group_member_impaired == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Member {{ $labels.member }} of the group of {{ $labels.instance }} leaves its shards to the others."
      - alert: LeftoversWaiting
        expr: relaymesh_group_member_has_leftovers == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Member {{ $labels.member }} of the group of {{ $labels.instance }} has batches from before a takeover."
      - alert: SitesAtRisk
        expr: relaymesh_group_sites_at_risk == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The group of {{ $labels.instance }} might not survive the loss of a site."
      - alert: GroupStopped
        expr: relaymesh_group_unserved_shards > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} finds {{ $value }} shards that no member serves."
      - alert: EtcdUnusable
        expr: relaymesh_group_register_failing == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot use etcd, so its group would not survive a failure."
      - alert: LedgerUnposted
        expr: relaymesh_unposted_ledger_pages > 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} ledger pages of {{ $labels.instance }} have not reached the coordinator."

  - name: relaymesh-node
    rules:
      - alert: NodeDown
        expr: up{job=~"relaymesh.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: KeyNotEnrolled
        expr: relaymesh_key_enrolled == 0
        labels: {severity: critical}
        annotations:
          summary: "The map accepts none of the keys of {{ $labels.instance }}."
      - alert: CertificateExpiring
        expr: relaymesh_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within two weeks."
      - alert: CredentialsNotReloaded
        expr: relaymesh_credentials_reload_failed == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} could not read its new tokens or certificate."
      - alert: NeighboursDown
        expr: relaymesh_neighbours_up < relaymesh_neighbours / 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches under half of its neighbours."
      - alert: CoordinatorUnreachable
        expr: count(relaymesh_coordinator_reachable == 0) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes cannot reach the coordinator, so a new map would not reach them."
      - alert: CoordinatorRefused
        expr: increase(relaymesh_refused_maps_total[10m]) > 0 or increase(relaymesh_refused_advice_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refused a map or advice from the coordinator."
      - alert: MapBehind
        expr: relaymesh_map_version < scalar(max(relaymesh_map_version)) or relaymesh_map_version < relaymesh_map_keys_version
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is still on version {{ $value }} of the map."
