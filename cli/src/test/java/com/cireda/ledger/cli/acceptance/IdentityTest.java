package com.cireda.ledger.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.client.api.Merge;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.SyncReply;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Merges and splits. The checker also compares every trace with its own lists. */
class IdentityTest {
  @RegisterExtension final TestLedger ledger = new TestLedger();

  @Test
  void splitTracesAndCorrects400Facts90VersionsAnd30Tablets() {
    String memberId = ledger.enrollMember("own", "other");
    String otherId = ledger.toId("other");
    Facts other = ledger.createFacts("other");
    ledger.sendFacts("clinic", ledger.createFacts("own").createOrder(Facts.METFORMIN));
    ledger.sendFacts(
        "lab", IntStream.range(0, 310).mapToObj(other::createSodium).toArray(Observation[]::new));
    List<TestDevice> tablets =
        IntStream.range(0, 30)
            .mapToObj(index -> ledger.createDevice("tablet" + index, memberId))
            .toList();
    var packageIds = new HashSet<String>();
    for (int version = 1; version <= 90; version++) {
      ledger.sendFacts("lab", other.createEgfr(version, 24));
      packageIds.add(tablets.get(version % 30).downloadPackages().getPackage(memberId).packageId());
    }
    Instant before = ledger.readTime();
    List<JsonNode> recommendationsBefore = ledger.readList(memberId, "recommendations", before);

    Instant splitTime = ledger.splitMember(memberId, "other");

    JsonNode trace = readTrace();
    assertThat(trace.path("facts")).hasSize(400);
    assertThat(trace.path("recommendationVersions")).hasSize(90);
    // A hedged sync issues a further package. The checker refuses any other addition.
    assertThat(trace.path("packages"))
        .extracting(item -> item.path("packageId").asText())
        .containsAll(packageIds);
    assertThat(packageIds).hasSize(90);
    assertThat(trace.path("uncorrectedDevices")).hasSize(30);
    assertThat(ledger.readList(memberId, "facts", splitTime.minusNanos(1000))).hasSize(312);
    assertThat(ledger.readList(memberId, "facts", splitTime)).hasSize(1);
    assertThat(ledger.readList(otherId, "facts", splitTime)).hasSize(311);
    assertThat(ledger.readList(memberId, "recommendations", splitTime)).isEmpty();
    assertThat(ledger.readList(memberId, "recommendations", before))
        .hasSize(1)
        .isEqualTo(recommendationsBefore);
    for (TestDevice tablet : tablets) {
      SyncReply reply = tablet.uploadActions(tablet.createAction(memberId, "accept"));
      assertThat(reply.results())
          .extracting(SyncReply.Result::reason)
          .containsExactly("identityChanged");
      assertThat(reply.recalls())
          .extracting(SyncReply.Recall::packageId)
          .containsExactly(tablet.getPackage(memberId).packageId());
      assertThat(tablet.downloadPackages().uploadActions().recalls()).isEmpty();
    }
    assertThat(readTrace().path("actions")).hasSize(30);
    assertThat(readTrace().path("uncorrectedDevices")).isEmpty();
  }

  @Test
  void mergeShowsEveryTypeOfFactAndSplitUndoesIt() {
    String retiredId = ledger.enrollMember("a");
    String survivorId = ledger.enrollMember("b");
    Facts facts = ledger.createFacts("a");
    ledger.sendFacts(
        "clinic",
        Stream.of(
                "allergy",
                "lab",
                "vital",
                "medicationOrder",
                "medicationDispense",
                "medicationStatement",
                "condition",
                "encounter",
                "procedure",
                "claim")
            .map(type ->
                facts
                    .createBuilder(
                        type, 1, type, Facts.SNOMED, type.equals("allergy") ? "91936005" : "1")
                    .build())
            .toArray(Observation[]::new));
    ledger.sendFacts("pharmacy", ledger.createFacts("b").createFill("308182", 1, 10));
    TestDevice tablet = ledger.createDevice("tablet", survivorId);
    assertThat(tablet.downloadPackages().findRecommendation(survivorId, "drug-allergy")).isEmpty();

    ledger
        .getAdmin()
        .mergeMembers(new Merge(ledger.toId("merge"), retiredId, survivorId, "one person"));

    assertThat(tablet.downloadPackages().findRecommendation(survivorId, "drug-allergy"))
        .isPresent();
    Instant merged = ledger.readTime();
    List<JsonNode> mergedFacts = ledger.readList(survivorId, "facts", merged);
    assertThat(mergedFacts).hasSize(11);
    assertThat(ledger.readList(retiredId, "facts", null)).isEmpty();

    ledger.splitMember(survivorId, "a");

    assertThat(tablet.downloadPackages().findRecommendation(survivorId, "drug-allergy")).isEmpty();
    assertThat(ledger.readList(retiredId, "facts", null)).hasSize(10);
    assertThat(ledger.readList(survivorId, "facts", merged)).isEqualTo(mergedFacts);
    assertThat(ledger.readList(survivorId, "recommendations", merged)).hasSize(1);
  }

  @Test
  void splitTracesAndReviewsTheActionOfAMemberThatStaysMerged() {
    String retiredId = ledger.enrollMember("own", "other");
    String survivorId = ledger.enrollMember("survivor");
    ledger.sendFacts("clinic", ledger.createFacts("own").createOrder(Facts.METFORMIN));
    ledger.sendFacts("lab", ledger.createFacts("other").createEgfr(1, 24));
    TestDevice tablet = ledger.createDevice("tablet", retiredId).downloadPackages();
    tablet.uploadActions(tablet.createAction(retiredId, "accept"));
    ledger
        .getAdmin()
        .mergeMembers(new Merge(ledger.toId("merge"), retiredId, survivorId, "one person"));

    ledger.splitMember(survivorId, "other");

    assertThat(readTrace().path("actions"))
        .extracting(action -> action.path("memberId").asText())
        .containsExactly(retiredId);
    assertThat(ledger.getAdmin().get("/v1/reviews?memberId=" + retiredId).path("items"))
        .extracting(review -> review.path("cause").asText())
        .containsExactly("split");
  }

  private JsonNode readTrace() {
    return ledger.getAdmin().get("/v1/identity/changes/" + ledger.toId("split") + "/trace");
  }
}
