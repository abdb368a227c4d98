-- One row per member, and one per member and sync, with arrays instead of child rows.

-- versions is indexed by rule, from 1. Free space keeps the updates heap-only.
create table member (
  id int primary key,
  identity_version int not null,
  versions int[] not null,
  dispositions jsonb not null
) with (fillfactor = 50);

-- Rendered in advance and stored inline, so a package costs no serialization or decompression.
create table package_body (member int primary key, body text storage plain not null);

-- final_sequence is that of the whole sync.
create table action_group (
  final_sequence bigint not null,
  system_time timestamptz not null,
  device int not null,
  member int not null,
  sequences bigint[] not null,
  occurred_times timestamptz[] not null,
  rules int[] not null,
  versions int[] not null,
  identity_versions int[] not null,
  kinds int[] not null,
  verdicts smallint[] not null
);
create index on action_group (device, final_sequence);
create index on action_group (member);

create view action_count as select sum(cardinality(sequences)) from action_group;

insert into member
select id, 1, array_fill(1, array[case when id < :visited_member_count then :rule_count else 0 end]), '{}'
from generate_series(0, :member_count - 1) id;
-- One index serves both deduplication and a member's chart.
create unique index on fact (member, source, record_id, revision);
