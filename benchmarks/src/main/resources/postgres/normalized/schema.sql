-- One row per action and per recommendation.

create table member (id int primary key, identity_version int not null);

-- The current version of each recommendation. Free space keeps its updates heap-only.
create table recommendation (
  last_sequence bigint,
  member int,
  rule int,
  version int not null,
  last_device int,
  disposition smallint not null,
  primary key (member, rule)
) with (fillfactor = 70);

-- Rendered in advance and stored inline, so a package costs no serialization or decompression.
create table evidence (
  member int,
  rule int,
  version int,
  body text storage plain not null,
  primary key (member, rule, version)
);

create table action (
  sequence bigint,
  system_time timestamptz not null,
  occurred_at timestamptz not null,
  device int,
  member int not null,
  rule int not null,
  version int not null,
  identity_version int not null,
  kind smallint not null,
  verdict smallint not null,
  primary key (device, sequence)
);
create index on action (member);

create view action_count as select count(*) from action;

insert into member select id, 1 from generate_series(0, :member_count - 1) id;
insert into recommendation (member, rule, version, disposition)
select member, rule, 1, 0
from generate_series(0, :visited_member_count - 1) member, generate_series(0, :rule_count - 1) rule
order by member, rule;
create unique index on fact (source, record_id, revision);
create index on fact (member);
