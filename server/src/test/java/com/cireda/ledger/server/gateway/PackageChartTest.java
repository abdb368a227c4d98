package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestNode.Resolver.class)
class PackageChartTest {
  private static final String DRUG = "'system': 'http://www.nlm.nih.gov/research/umls/rxnorm', ";

  private final TestNode node;
  private final TestPatient patient;
  private final TestTablet tablet;
  private final Instant now;

  PackageChartTest(TestNode node) {
    this.node = node;
    patient = new TestPatient(node, "chart-" + UUID.randomUUID());
    tablet = new TestTablet(node, patient);
    now = Instant.parse(node.getSystemTime());
  }

  @Test
  void listsCurrentFactsWithTheirDisagreements() {
    patient.postRows(
        formatRow(
            "last-fill",
            200,
            DRUG + "'code': '861007', 'type': 'medicationDispense', 'daysSupply': 30"),
        formatRow(
            "older-fill",
            300,
            DRUG + "'code': '861007', 'type': 'medicationDispense', 'daysSupply': 30"),
        formatRow(
            "not-taking",
            0,
            DRUG + "'code': '6809', 'type': 'medicationStatement', 'negated': true"),
        formatRow("past-drug", 200, DRUG + "'code': '855332', 'type': 'medicationDispense'"),
        formatRow("herb", 9, "'system': 'local', 'code': 'ginkgo', 'type': 'medicationStatement'"),
        formatRow("penicillin", 900, DRUG + "'code': '7980', 'type': 'allergy'"),
        formatRow("sulfa", 1000, "'system': 'ICD-10-CM', 'code': 'Z88.2', 'type': 'claim'"),
        formatRow("gout", 100, "'system': 'ICD-10-CM', 'code': 'M10.9', 'type': 'claim'"),
        formatRow("old-claim", 400, "'system': 'ICD-10-CM', 'code': 'J06.9', 'type': 'claim'"));
    patient.postRows(
        IntStream.range(1, 6)
            .mapToObj(day ->
                formatRow(
                    "pulse-" + day,
                    day,
                    "'system': 'http://loinc.org', 'code': '8867-4', 'type': 'vital', 'value': 70"))
            .toArray(String[]::new));

    JsonNode chart = tablet.downloadWithChart().get("chart");

    assertThat(listRecordIds(chart, "medications"))
        .containsExactly("not-taking", "order", "last-fill", "herb");
    assertThat(chart.get("medications").findValuesAsText("group"))
        .containsExactly("0", "0", "0", "1");
    assertThat(listRecordIds(chart, "allergies")).containsExactly("penicillin", "sulfa");
    assertThat(listRecordIds(chart, "conditions")).containsExactly("gout");
    assertThat(listRecordIds(chart, "results")).containsExactly("egfr");
    assertThat(listRecordIds(chart, "vitals")).containsExactly("pulse-1", "pulse-2", "pulse-3");
    assertThat(chart.at("/medications/staleReasons").findValuesAsText("kind")).contains("pharmacy");
    assertThat(chart.at("/results/staleReasons").findValuesAsText("kind"))
        .doesNotContain("pharmacy");
    assertThat(tablet.downloadPayload().has("chart")).isFalse();
  }

  /** FHIR's long texts get the code "uncoded", and 419199007 is "allergy to substance". */
  @Test
  void listsDifferentFactsThatShareAGenericCode() {
    String uncoded = "'system': 'local', 'code': 'uncoded', ";
    String generic = "'system': 'http://snomed.info/sct', 'code': '419199007', 'type': 'allergy', ";
    patient.postRows(
        formatRow("latex", 1, uncoded + "'type': 'allergy', 'display': 'Latex'"),
        formatRow("penicillin", 2, uncoded + "'type': 'allergy', 'display': 'Penicillin'"),
        formatRow("iodine", 3, generic + "'display': 'Iodine'"),
        formatRow("sulfa", 4, generic + "'display': 'Sulfa'"),
        formatRow("older-sulfa", 5, generic + "'display': 'SULFA'"));
    patient.postRows(
        IntStream.range(1, 5)
            .mapToObj(day ->
                formatRow(
                    "test-" + day,
                    day,
                    uncoded + "'type': 'lab', 'value': 1, 'display': 'Test " + day + "'"))
            .toArray(String[]::new));

    JsonNode chart = tablet.downloadWithChart().get("chart");

    assertThat(listRecordIds(chart, "allergies"))
        .containsExactly("latex", "penicillin", "iodine", "sulfa");
    assertThat(listRecordIds(chart, "results")).contains("test-1", "test-2", "test-3", "test-4");
  }

  @Test
  void listsTheCurrentCourseUntilItsRenewalStarts() {
    String order = DRUG + "'code': '308182', 'type': 'medicationOrder'";
    patient.postRows(formatRow("course", 10, order), formatRow("renewal", -1, order));

    assertThat(listRecordIds(tablet.downloadWithChart().get("chart"), "medications"))
        .containsExactly("renewal", "course", "order");
  }

  @Test
  void reflectsAnUnreadFactWithoutANewVersionAndKeepsEarlierPackages() {
    JsonNode before = tablet.downloadWithChart();
    assertThat(tablet.downloadWithChart().at("/chart/results"))
        .isEqualTo(before.at("/chart/results"));
    patient.postRows(
        formatRow(
            "pulse",
            0,
            "'system': 'http://loinc.org', 'code': '8867-4', 'type': 'vital', 'value': 70"));

    JsonNode after = tablet.downloadWithChart();

    assertThat(listRecordIds(after.get("chart"), "vitals")).containsExactly("pulse");
    assertThat(after.at("/recommendations/0/version"))
        .isEqualTo(before.at("/recommendations/0/version"));
    String uri =
        "/v1/members/" + patient.memberId + "/packages/" + before.get("packageId").asText();
    assertThat(TestNode.parseJson(node.get(uri, ADMIN).getText("/payload"))).isEqualTo(before);
  }

  @Test
  void dropsAnOrderThatEndsAfterItsChartWasCached() {
    patient.postRows(
        formatRow(
            "course",
            1,
            DRUG
                + "'code': '308182', 'type': 'medicationOrder', 'validTo': '"
                + now.plusSeconds(60)
                + "'"));
    assertThat(listRecordIds(tablet.downloadWithChart().get("chart"), "medications"))
        .contains("course");

    node.post("/v1/admin/clock", ADMIN, "{'advance': 'PT1M'}");

    assertThat(listRecordIds(tablet.downloadWithChart().get("chart"), "medications"))
        .containsExactly("order");
  }

  @Test
  void countsOmittedItemsAndFlagsQuarantinedRecords() {
    patient.postRows(
        IntStream.range(0, 130)
            .mapToObj(index ->
                formatRow(
                    "a-" + index,
                    1,
                    "'system': 'local', 'type': 'allergy', 'code': '" + index + "'"))
            .toArray(String[]::new));
    node.post(
        "/v1/sources/" + patient.labId + "/observations",
        patient.labToken,
        "{'observations': [], 'quarantine': [{'quarantineId': 'q', 'cause': 'unreadable', 'patientIds': ['%s']}]}"
            .formatted(patient.memberId));

    JsonNode chart = tablet.downloadWithChart().get("chart");

    assertThat(chart.at("/allergies/items")).hasSize(100);
    assertThat(chart.at("/allergies/omittedCount").asInt()).isEqualTo(30);
    // A laboratory's record may be a vital sign.
    assertThat(chart.findValuesAsText("incomplete"))
        .containsExactly("false", "false", "false", "true", "true");
  }

  private String formatRow(String recordId, int daysAgo, String fields) {
    return "'recordId': '%s', 'revision': 1, 'validFrom': '%s', %s"
        .formatted(recordId, now.minus(Duration.ofDays(daysAgo)), fields);
  }

  private static List<String> listRecordIds(JsonNode chart, String section) {
    return chart.get(section).findValuesAsText("recordId");
  }
}
