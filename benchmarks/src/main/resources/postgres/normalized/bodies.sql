truncate evidence;

insert into evidence
select member, rule, version, rpad(member || ':', :package_bytes / :rule_count, md5(member || '/' || rule))
from recommendation order by member, rule;
