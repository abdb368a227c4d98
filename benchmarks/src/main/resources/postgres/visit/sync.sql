-- One visit sync in one round trip and one commit. The first row has the decisions' verdicts: 0
-- applied, 1 superseded, 2 identity changed. Each further row is a held member that has changed.
create function sync(
  p_device int, p_all_sequences bigint[],
  p_visited int[], p_identity_versions int[], p_finding_counts int[], p_findings bytea[],
  p_sequences bigint[], p_members int[], p_rules int[], p_versions int[], p_kinds int[],
  p_held int[], p_held_revisions int[])
returns table (
  decided smallint[], changed_member int, changed_revision int, payload text, rule_input bytea,
  chart_items bytea, recent_findings bytea, recent_facts bytea)
language plpgsql
set plan_cache_mode = force_generic_plan
set enable_seqscan = off
set enable_bitmapscan = off
set enable_hashjoin = off
set enable_mergejoin = off
as $$
declare
  acknowledged bigint := advance_cursor(p_device, p_all_sequences);
  final bigint := p_all_sequences[cardinality(p_all_sequences)];
begin
  if p_all_sequences[1] <= acknowledged then
    select array_agg(verdict order by sequence) into decided
    from visit v, unnest(v.sequences, v.verdicts) u (sequence, verdict)
    where device = p_device and final_sequence = final;
  else
    -- p_visited is sorted, which fixes the order of the locks. Of equal keys, jsonb keeps the last.
    with locked as materialized (
      select offered.*, state.*
      from unnest(p_visited, p_identity_versions, p_finding_counts, p_findings)
          offered (member, cited_identity_version, finding_count, findings),
        lateral (select identity_version, versions from member where id = offered.member for no key update) state),
    visits as materialized (
      select locked.member, finding_count, findings, decisions.*
      from locked, lateral (
        select array_agg(sequence) as sequences, array_agg(rule) as rules, array_agg(version) as versions,
          array_agg(kind) as kinds, array_agg(verdict) as verdicts,
          jsonb_object_agg(rule, kind) filter (where verdict = 0) as dispositions
        from (
          select *, (case
            when identity_version <> cited_identity_version then 2
            when locked.versions[rule + 1] is distinct from version then 1
            else 0 end)::smallint as verdict
          from unnest(p_sequences, p_members, p_rules, p_versions, p_kinds) u (sequence, member, rule, version, kind)
          where u.member = locked.member) judged) decisions),
    inserted as (
      insert into visit
      select final, now(), p_device, member, finding_count, findings, sequences, rules, versions, kinds, verdicts
      from visits),
    updated as (
      update member
      set revision = revision + 1, findings = member.findings || visits.findings,
        dispositions = member.dispositions || coalesce(visits.dispositions, '{}')
      from visits where id = visits.member)
    select array_agg(verdict order by sequence) into decided
    from visits, unnest(sequences, verdicts) u (sequence, verdict);
  end if;
  return next;

  -- The other held packages are renewed by the device's cursor alone.
  return query
  with changed as materialized (
    select id, identity_version, versions, findings, member.revision + recent.count as revision, recent.facts
    from unnest(p_held, p_held_revisions) held (id, revision)
      join member using (id),
      lateral (
        select count(*)::int, string_agg(record_send(fact), '') as facts
        from fact where fact.member = held.id and is_recent and fact.member < :visited_member_count) recent
    where member.revision + recent.count <> held.revision),
  issued as (
    insert into package (system_time, device, member, identity_version, versions)
    select now(), p_device, id, identity_version, versions from changed)
  select null::smallint[], id, revision, body, rule_inputs, chart, findings, facts
  from changed
    join package_body on package_body.member = id
    join snapshot on snapshot.member = id;
end $$;
