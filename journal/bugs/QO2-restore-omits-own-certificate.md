# QO2: A restore did not mention the operator's own certificate

**Who found it:** a model tester, following the manual.

**How it showed:** The restored nodes served the generated certificate, so clients that trust only the operator's authority could not connect. The manual said that tablets need no new certificate.

**Cause:** `https-cert.pem` and `https-key.pem` are on each host. No backup, archive or definition has them, and the steps of a restore omitted them.

**Fix:** The command and the manual name that step. The command cannot copy the files, because it may run on another machine, and for other host names.

**Cost:** None.

**Test:** `RestoreSetupTest` expects the step in the command's output.

**Second reader (QV2):** A model followed the printed steps after a restore with hosts. Clients then connected, but commands with `--dir` did not, because `cluster.json` still named the generated authority, and the manual's `curl` failed too.
The output and the manual now also name `cluster configure` and `https-ca.pem`; with those, both worked on a running node.
