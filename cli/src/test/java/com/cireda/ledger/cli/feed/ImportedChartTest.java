package com.cireda.ledger.cli.feed;

import static com.cireda.ledger.cli.feed.RecordHistories.importRecords;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.MemberPackage;
import com.cireda.ledger.client.api.Recommendation;
import com.cireda.ledger.client.tablet.Decision;
import com.cireda.ledger.client.tablet.MemoryTabletStorage;
import com.cireda.ledger.client.tablet.Tablet;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a tablet and the other readers get of imported FHIR resources. */
class ImportedChartTest {
  private final String yesterday = LocalDate.now(ZoneOffset.UTC).minusDays(1).toString();

  @RegisterExtension final FeedFixture feed = new FeedFixture();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecurityLabelGoesWhereverItsFactGoes(boolean isAddedLater) throws IOException {
    String order =
        "MedicationRequest a 'status':'active','medicationCodeableConcept':{'coding':[{'system':'RxNorm','code':'860975'}]}";
    String result =
        "Observation a 'status':'final','code':{'coding':[{'system':'LOINC','code':'33914-3'}]},'valueQuantity':{'value':24,'code':'mL/min/1.73m2'},'effectiveDateTime':'"
            + yesterday
            + "'";
    importRecords(feed, order);
    if (isAddedLater) {
      importRecords(feed, result);
      assertThat(feed.awaitAdvice("@a").path("recommendations")).isNotEmpty();
    }
    importRecords(feed, result + ",'meta':{'security':[{'code':'R'},{'code':'42CFRPart2'}]}");
    feed.awaitAdvice("@a");

    String labels = "[\"42CFRPart2\",\"R\"]";
    for (String path : List.of("facts", "recommendations", "export")) {
      assertThat(feed.readJson("/v1/members/@a/" + path).findValues("securityLabels"))
          .as(path)
          .map(JsonNode::toString)
          .contains(labels);
    }
    assertThat(feed.readFactField("@a", "contradicted")).containsExactly("", "");
    Tablet tablet = syncTablet();
    MemberPackage held = tablet.getPackages().getFirst().payload();
    assertThat(held.chart().results().items())
        .singleElement()
        .extracting(item -> item.fact().securityLabels())
        .isEqualTo(List.of("42CFRPart2", "R"));
    assertThat(held.recommendations())
        .flatMap(Recommendation::supporting)
        .map(Recommendation.Evidence::securityLabels)
        .contains(List.of(), List.of("42CFRPart2", "R"));
    var device =
        new AdminClient(
            feed.transport, feed.admin.registerDevice(feed.sourceId + "json", feed.sourceId));
    String payload =
        device
            .post("/v1/devices/" + feed.sourceId + "json/sync", Map.of("chart", true))
            .at("/packages/0/payload")
            .asText();
    assertThat(Json.MAPPER.readTree(payload).at("/chart/results/items/0/securityLabels"))
        .hasToString(labels);

    Recommendation alert =
        held.recommendations().stream()
            .filter(item -> item.ruleId().startsWith("metformin"))
            .findFirst()
            .orElseThrow();
    tablet.recordDecision(held, alert, Decision.of("accept"));
    tablet.sync();
    List<JsonNode> events =
        feed.admin.getAllPages(
            "/v1/events?memberId=%sa&sourceId=%1$s".formatted(feed.sourceId), "events");
    assertThat(events).map(event -> event.path("securityLabels").toString()).contains(labels);
    assertThat(events)
        .map(event -> event.at("/task/meta/security").findValuesAsText("code"))
        .contains(List.of("42CFRPart2", "R"));
  }

  @Test
  void theComponentsOfAReportKeepTheirOrder() throws IOException {
    List<String> lines = List.of("No", "evidence", "of", "bleeding", "was", "seen");
    importRecords(
        feed,
        "Observation a 'id':'%-12-34-56','status':'final','effectiveDateTime':'"
            + yesterday
            + "','valueString':'Report','component':["
            + lines.stream()
                .map("{'code':{'text':'K'},'valueString':'%s'}"::formatted)
                .collect(Collectors.joining(","))
            + "]");

    assertThat(downloadPackage().chart().results().items())
        .map(item -> String.valueOf(item.fact().value()))
        .startsWith("Report")
        .containsSequence(lines);
  }

  @ParameterizedTest
  @CsvSource({"2.16.840.1.113883.6.3, B2111ZZ", "2.16.840.1.113883.6.104, 88.56"})
  void aProcedureOfAClaimIsNoCondition(String oid, String code) throws IOException {
    importRecords(
        feed,
        "ExplanationOfBenefit a 'type':{'coding':[{'code':'institutional'}]},'item':null,'billablePeriod':{'start':'"
            + yesterday
            + "'},"
            + "'diagnosis':[{'diagnosisCodeableConcept':{'coding':[{'system':'ICD-10-CM','code':'I10'}]}}],"
            + "'procedure':[{'procedureCodeableConcept':{'coding':[{'system':'urn:oid:"
            + oid
            + "','code':'"
            + code
            + "'}]}}]");

    assertThat(downloadPackage().chart().conditions().items())
        .map(item -> item.fact().code())
        .containsExactly("I10");
  }

  @Test
  void aDocumentLeavesTheRulesOfItsTestUnassessed() throws IOException {
    importRecords(
        feed,
        "MedicationRequest a 'status':'active','medicationCodeableConcept':{'coding':[{'system':'RxNorm','code':'860975'}]}",
        "01 ORU a OBR 3=% 4=33914-3^^LN 7="
            + yesterday.replace("-", "")
            + " / OBX 2=ED 3=PDF 5=^AP^PDF^Base64^AAAA 11=F");

    assertThat(feed.awaitAdvice("@a").path("cannotAssess").findValuesAsText("reason"))
        .contains("noUsableResult");
    assertThat(downloadPackage().chart().results().items()).hasSize(1);
  }

  private MemberPackage downloadPackage() {
    return syncTablet().getPackages().getFirst().payload();
  }

  /** The Java tablet uses the compact representation. */
  private Tablet syncTablet() {
    String deviceId = feed.sourceId;
    var client =
        new DeviceClient(feed.transport, deviceId, feed.admin.registerDevice(deviceId, deviceId));
    Instant now = Instant.parse(feed.readJson("/v1/sources").required("asOf").asText());
    feed.admin.post(
        "/v1/visits",
        Map.of(
            "visits",
            List.of(
                Map.of(
                    "visitId",
                    deviceId,
                    "clinicianId",
                    deviceId,
                    "memberId",
                    deviceId + "a",
                    "start",
                    now.plusSeconds(3600).toString()))));
    var tablet = new Tablet(client, new MemoryTabletStorage(), InstantSource.system());
    tablet.sync();
    return tablet;
  }
}
