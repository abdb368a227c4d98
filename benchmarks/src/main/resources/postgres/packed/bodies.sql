truncate package_body;

insert into package_body
select id, rpad(id || ':', :package_bytes, md5(id::text))
from generate_series(0, :visited_member_count - 1) id;
