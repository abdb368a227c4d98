package com.cireda.ledger.cli.demo;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.simulator.run.Report;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.cert.CertificateFactory;
import java.text.NumberFormat;
import java.util.Base64;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The output of the demo. */
final class DemoText {
  /** Each placeholder is a JSON pointer to a number in the simulator's report. */
  private static final String REPORT_TEMPLATE =
      """

      1. Sync storm during a claims backfill
         {/syncs/count} syncs uploaded {/verdicts/count} offline actions while {/backfill/rowCount} claim rows arrived.
         Some replies were dropped and some requests resent. {/verdicts/applied} actions were applied;
         the others got a conflict. Sync latency on cold JVMs: median {/syncs/p50Ms} ms, maximum {/syncs/maxMs} ms.

      2. Identity split
         A wrongly merged member was split while {/events/split/deviceCount} tablets were offline. The trace listed
         {/events/split/factCount} facts and {/events/split/versionCount} recommendation versions after {/events/split/correctedAndTracedMs} ms. On reconnection, {/events/split/conflictCount} queued
         actions got a conflict and {/events/split/recallCount} packages were recalled; {/events/split/uncorrectedDeviceCount} tablets remain uncorrected.

      3. Silent pharmacy feed, {/parameters/events/silence/silentHours} hours behind on the simulated clock
         Sampled members flagged stale: {/events/silence/flaggedBeforeCount} before, {/events/silence/flaggedWhileSilentCount} during the silence, {/events/silence/flaggedBeforeWatermarkCount} after its {/events/silence/rowCount}
         late rows arrived, and {/events/silence/flaggedAfterCount} once its watermark caught up.

      The checker replayed the recorded requests and replies against an independent model.
      Violations: {/violationCount}
      """;

  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(/[\\w/]+)}");

  private DemoText() {}

  static String formatReport(Report report) throws IOException {
    JsonNode json = Json.MAPPER.readTree(report.toJson());
    NumberFormat format = NumberFormat.getIntegerInstance(Locale.US);
    return PLACEHOLDER
            .matcher(REPORT_TEMPLATE)
            .replaceAll(match -> format.format(json.requiredAt(match.group(1)).asDouble()))
        + json.path("violations")
            .valueStream()
            .map(violation -> "VIOLATION " + violation.asText() + "\n")
            .collect(Collectors.joining());
  }

  static String formatMatches(SampleVisit.Matches matches) {
    return """

    4. Patient matching
       A lab and a pharmacy sent records under their own patient ids.
       Linked by a Medicare number: %d. Offered to a steward, for a misspelled name: %d.
    """
        .formatted(matches.automaticLinkCount(), matches.candidateCount());
  }

  static String formatVisit(String killedNodeId, SampleVisit.Outcome visit) {
    return """

    5. A home visit while one of three sites is lost (node %s was killed)
       The tablet downloaded the member's chart and this alert: %s
       Offline, the nurse accepted it and recorded a weight. Verdicts at the next sync: %s.
       Vitals in the chart: %d before, %d after. Applied actions in the event feed: %s.
    """
        .formatted(
            killedNodeId,
            visit.summary(),
            String.join(", ", visit.verdicts()),
            visit.vitalCountBefore(),
            visit.vitalCountAfter(),
            String.join(", ", visit.eventActionKinds()));
  }

  static String formatLinks(ClusterFile cluster, AdminClient admin) {
    URI url = cluster.nodes().getFirst().url();
    return "%nConsole: %s%nTablet:  %s%n"
        .formatted(
            url.resolve(admin.createConsoleLink(SampleData.USER_ID)),
            url.resolve(admin.createTabletLink(SampleData.DEVICE_ID)));
  }

  static String formatInstructions(ClusterFile cluster, Path directory)
      throws IOException, GeneralSecurityException {
    return """

    Each link works once, within 15 minutes. For another:
      cireda sign-in-link --dir %s --user %s    # or --device %s

    The cluster has its own certificate authority, %s.
    Accept the browser's warning, or, for a tablet app that also reloads offline, open the URLs in:
      chromium --user-data-dir=%s --ignore-certificate-errors-spki-list=%s

    To try (the data is synthetic):
      - Tablet: choose "Work offline", read a chart, record a vital sign, and accept a recommendation for Maria Alvarez.
      - Console: open member %s. Its riverside-lab results belong to demo-4; split them off.
      - Tablet: go online. The action gets a conflict and the package is recalled.
      - Console: resolve the open review of member demo-2 and the quarantined claim row.
      - Console: under Patients, compare Evelin and Evelyn Brooks and link them. Member demo-5 gets a new alert.

    Cluster directory: %s
    Press Ctrl-C to stop the cluster and delete its data.
    """
        .formatted(
            directory,
            SampleData.USER_ID,
            SampleData.DEVICE_ID,
            cluster.caFile(),
            directory.resolve("browser"),
            hashPublicKey(directory.resolve(cluster.nodes().getFirst().id(), "cert.pem")),
            SampleData.MERGED_MEMBER_ID,
            directory);
  }

  private static String hashPublicKey(Path certificateFile)
      throws IOException, GeneralSecurityException {
    try (InputStream input = Files.newInputStream(certificateFile)) {
      byte[] publicKey =
          CertificateFactory.getInstance("X.509")
              .generateCertificate(input)
              .getPublicKey()
              .getEncoded();
      return Base64.getEncoder()
          .encodeToString(MessageDigest.getInstance("SHA-256").digest(publicKey));
    }
  }
}
