-- As the packed schema. revision counts a member's visits, and findings has those after its snapshot.
create table member (
  id int primary key,
  identity_version int not null,
  revision int not null,
  versions int[] not null,
  dispositions jsonb not null,
  findings bytea storage main not null
) with (fillfactor = 30, toast_tuple_target = 8160);

-- The encoded facts that the rules read and that the chart shows, as of the load. A row that fits a
-- page is inline, and none is compressed.
create table snapshot (
  member int primary key,
  rule_inputs bytea storage external not null,
  chart bytea storage external not null
) with (toast_tuple_target = 8160);

create table package_body (member int primary key, body text storage plain not null);

-- One row per member and sync. final_sequence is that of the whole sync.
create table visit (
  final_sequence bigint not null,
  system_time timestamptz not null,
  device int not null,
  member int not null,
  finding_count int not null,
  findings bytea not null,
  sequences bigint[],
  rules int[],
  versions int[],
  kinds int[],
  verdicts smallint[]
);
create index on visit (device, final_sequence);
create index on visit (member);
create view action_count as
select sum(finding_count + coalesce(cardinality(sequences), 0)) from visit;

insert into member
select id, 1, 0, array_fill(1, array[case when id < :visited_member_count then :rule_count else 0 end]), '{}', ''
from generate_series(0, :member_count - 1) id;

create unique index on fact (member, source, record_id, revision);

-- The facts after a snapshot. The index has no loaded fact, and none of a member without visits.
alter table fact add column is_recent boolean not null default false;
alter table fact alter column is_recent set default true;
create index on fact (member) where is_recent and member < :visited_member_count;
