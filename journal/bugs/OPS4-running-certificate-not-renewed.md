# OPS4, OPS9: A certificate could expire after its renewal seemed done

**Who found it.** A model tester.

**How it showed.** `cluster start` renewed nothing on a running node. A new certificate without its key ended the warning, while the expiring one stayed in use.

**Cause.** Only a node that was down got its files, and the warning read the certificate file alone.

**Fix.** `cluster start` also renews running nodes' certificates. The warning and the metric make the checks of a reload, and count a certificate that fails them as expired.

**Test.** `StartCommandTest#aRunningNodesExpiringCertificateIsRenewed`, `DeploymentTest#aNodeUsesSecretFilesAndRenewsTheOperatorsCertificate`.
