package com.cireda.ledger.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.CommandResult;
import com.cireda.ledger.client.ClusterFile;
import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.api.Visit;
import com.cireda.ledger.client.tablet.Decision;
import com.cireda.ledger.client.tablet.FileTabletStorage;
import com.cireda.ledger.client.tablet.PackageView;
import com.cireda.ledger.client.tablet.Tablet;
import com.cireda.ledger.client.transport.Reply;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Imports open sample data, and compares with counts taken from the files' text. */
@EnabledIf(value = "hasSamples", disabledReason = "../shared/samples is not beside the checkout")
class SampleFilesTest {
  private static final Path SAMPLES = Path.of("../../shared/samples");

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  @TempDir Path tabletDirectory;

  static boolean hasSamples() {
    return Files.isDirectory(SAMPLES);
  }

  private static List<Path> listFiles(String directory) throws IOException {
    try (Stream<Path> files = Files.list(SAMPLES.resolve(directory))) {
      return files.sorted().toList();
    }
  }

  private CommandResult importFiles(String directory, String format) throws IOException {
    return feed.runCommand(
        "import",
        Stream.concat(Stream.of("--enroll", "--format", format), listFiles(directory).stream())
            .toArray());
  }

  private List<JsonNode> readFacts(List<String> memberIds) {
    return memberIds.stream().flatMap(memberId -> feed.readFacts(memberId).stream()).toList();
  }

  /** Checks that each resource is either a patient, stored, or reported as unsupported. */
  private List<String> assertResourceCounts(List<JsonNode> resources, String output) {
    Map<String, List<JsonNode>> resourcesByType =
        resources.stream()
            .collect(Collectors.groupingBy(resource -> resource.path("resourceType").asText()));
    List<String> memberIds =
        resourcesByType.remove("Patient").stream()
            .map(patient -> patient.path("id").asText())
            .toList();
    Map<String, Long> storedCounts =
        readFacts(memberIds).stream()
            .map(fact -> List.of(fact.path("recordId").asText().split("[/#]")).subList(0, 2))
            .distinct()
            .collect(Collectors.groupingBy(List::getFirst, Collectors.counting()));
    resourcesByType.forEach((type, ofType) -> {
      if (storedCounts.containsKey(type)) {
        assertThat(storedCounts.get(type)).as(type).isEqualTo(ofType.size());
      } else {
        assertThat(output.lines())
            .contains("Unsupported, not imported: " + ofType.size() + " " + type);
      }
    });
    assertThat(storedCounts).containsKeys("Condition", "MedicationRequest");
    return memberIds;
  }

  @Test
  void bundlesReachATabletWhoseActionsReadBackOnEveryNode() throws IOException {
    String output = importFiles("fhir-bundles", "fhir").requireSuccess().output();
    List<JsonNode> resources = new ArrayList<>();
    for (Path file : listFiles("fhir-bundles")) {
      Json.MAPPER
          .readTree(file.toFile())
          .path("entry")
          .forEach(entry -> resources.add(entry.path("resource")));
    }
    List<String> memberIds = assertResourceCounts(resources, output);
    feed.runCommand("import", listFiles("fhir-bundles").toArray()).requireSuccess();
    assertThat(
            feed.admin.getAllPages(
                "/v1/members/" + memberIds.getFirst() + "/facts?history=true", "facts"))
        .hasSameSizeAs(feed.readFacts(memberIds.getFirst()));

    // Conclusions from absence need a current source of every kind.
    ClusterFile cluster = feed.cluster.readClusterFile();
    Instant now = Instant.parse(feed.readJson("/v1/sources").required("asOf").asText());
    feed.runCommand("import", "--watermark", now).requireSuccess();
    try (var transport = new Transport(cluster.toTransportOptions())) {
      for (String kind : List.of("lab", "claims")) {
        new FeedClient(
                transport,
                feed.sourceId + kind,
                feed.admin.putSource(feed.sourceId + kind, new Source(kind, null, "linked", null)))
            .sendWatermark(now);
        feed.admin.enrollMembers(
            memberIds.stream()
                .map(memberId ->
                    Json.MAPPER.convertValue(
                        feed.readJson("/v1/members/" + memberId), Member.class))
                .map(member ->
                    new Member(
                        member.memberId(),
                        member.name(),
                        member.birthDate(),
                        member.sex(),
                        member.deceasedAt(),
                        List.of(new Identifier(feed.sourceId + kind, member.memberId()))))
                .toList());
      }
      feed.admin.scheduleVisits(
          memberIds.stream()
              .map(memberId ->
                  new Visit(memberId, feed.sourceId, memberId, now.plusSeconds(3600), false))
              .toList());
      var tablet =
          new Tablet(
              new DeviceClient(
                  transport,
                  feed.sourceId,
                  feed.admin.registerDevice(feed.sourceId, feed.sourceId)),
              FileTabletStorage.openUnencrypted(tabletDirectory),
              () -> now);
      assertThat(tablet.sync().failure()).isNull();
      List<MemberPackage> advised =
          tablet.getPackages().stream()
              .map(PackageView::payload)
              .filter(held -> !held.recommendations().isEmpty())
              .toList();
      assertThat(advised)
          .extracting(held -> held.member().name())
          .containsExactlyInAnyOrder("Clarine O'Keefe", "Renea Quigley");
      advised.forEach(held ->
          tablet.recordDecision(held, held.recommendations().getFirst(), Decision.of("accept")));
      assertThat(tablet.sync().results())
          .extracting(SyncReply.Result::outcome)
          .containsExactly("applied", "applied");
      for (ClusterFile.Node node : cluster.nodes()) {
        Reply reply =
            transport
                .sendOnce(
                    Request.get(
                        "/v1/members/" + advised.getFirst().memberId() + "/actions",
                        cluster.adminToken()),
                    node.url())
                .join()
                .reply();
        assertThat(reply.parseBody(JsonNode.class).findValuesAsText("outcome"))
            .containsExactly("applied");
      }
    }
  }

  @Test
  void bulkFilesMatchTheirLineCounts() throws IOException {
    String output = importFiles("fhir-bulk", "fhir").requireSuccess().output();
    List<JsonNode> resources = new ArrayList<>();
    for (Path file : listFiles("fhir-bulk")) {
      resources.addAll(
          Json.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(file.toFile()).readAll());
    }
    assertThat(assertResourceCounts(resources, output))
        .hasSize(13)
        .allSatisfy(memberId ->
            assertThat(feed.readJson("/v1/members/" + memberId).path("birthDate").asText())
                .isNotEmpty());
  }

  @Test
  void hl7FilesMatchTheirSegmentCounts() throws IOException {
    List<Object> arguments = new ArrayList<>(List.of("--enroll"));
    for (Path file : listFiles("hl7v2")) {
      // Several samples are marked as test data.
      arguments.add(
          feed.writeFile(
              file.getFileName().toString(),
              Files.readString(file).replaceFirst("\\|T\\|2\\.", "|P|2.")));
    }
    CommandResult result = feed.runCommand("import", arguments.toArray());
    String output = result.output();
    // A discharge and its cancellation have one time, in separate files.
    assertThat(feed.readQuarantine())
        .singleElement()
        .asString()
        .contains("PV1/40007716", "no known order");
    long segmentCount = 0;
    for (Path file : listFiles("hl7v2")) {
      String name = file.getFileName().toString();
      String types =
          name.startsWith("RDE")
              ? "RXE|OBX|AL1"
              : name.matches("ADT-A(31|60).*")
                  ? "OBX|AL1|IAM|DG1|PR1"
                  : name.startsWith("ADT") ? "OBX|AL1|DG1|PR1|PV1" : "OBX|RXD|AL1";
      segmentCount +=
          Files.readAllLines(file).stream()
              .filter(line ->
                  line.matches("(" + types + ")\\|.*")
                      && !line.matches("OBX\\|\\d*\\|(ED|RP)\\|.*"))
              .count();
    }
    assertThat(output)
        .contains(
            "18 records: " + segmentCount + " facts", "3 identity changes", "2 OBX of type RP");

    assertThat(feed.readFacts("10006579"))
        .as("finals replace preliminary results")
        .hasSize(10)
        .noneMatch(fact -> fact.has("qualifiers"));
  }

  @Test
  void rifFilesMatchTheirCodeCounts() throws IOException {
    feed.createSource("claims");
    importFiles("claims-rif", "csv").requireSuccess();
    Set<List<String>> expected = new HashSet<>();
    for (Path file : listFiles("claims-rif")) {
      List<String[]> rows =
          Files.readAllLines(file).stream().map(line -> line.split("\\|", -1)).toList();
      List<String> header = List.of(rows.getFirst());
      for (String[] row : rows.subList(1, rows.size())) {
        for (int column = 0; column < row.length; column++) {
          String name = header.get(column);
          if (!row[column].isBlank()
              && name.matches(
                  "(PRNCPAL_DGNS|ICD_DGNS|(FST|ICD)_DGNS_E)_CD\\d*|HCPCS_CD|PROD_SRVC_ID|NCH_BENE_DSCHRG_DT")) {
            String line =
                name.equals("HCPCS_CD")
                    ? row[Math.max(header.indexOf("LINE_NUM"), header.indexOf("CLM_LINE_NUM"))]
                    : "";
            expected.add(
                List.of(
                    row[Math.max(header.indexOf("CLM_ID"), header.indexOf("PDE_ID"))], line, name));
          }
        }
      }
    }
    assertThat(readFacts(List.of("-1000006", "-1000014", "-1000018"))).hasSameSizeAs(expected);
  }

  @Test
  void fixedWidthFilesAreRefusedByName() throws IOException {
    assertThat(importFiles("claims-cclf", "csv").errorOutput())
        .contains("ZC8: no header matches", "CCLF are not supported", "3 of 3 files");
  }
}
