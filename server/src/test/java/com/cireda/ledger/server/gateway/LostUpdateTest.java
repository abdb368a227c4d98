package com.cireda.ledger.server.gateway;

import static com.cireda.ledger.server.gateway.TestNode.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.server.gateway.TestNode.Response;
import com.cireda.ledger.testing.Polling;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** No write silently replaces or drops another. */
@ExtendWith(TestNode.Resolver.class)
class LostUpdateTest {
  private final TestNode node;

  LostUpdateTest(TestNode node) {
    this.node = node;
  }

  @Test
  void exactlyOneOfConcurrentResolutionsSucceeds() {
    var patient = new TestPatient(node, "contested");
    var tablet = new TestTablet(node, patient);
    JsonNode payload = tablet.downloadPayload();
    patient.reportEgfr(2, 19);
    tablet.sendAcceptance(1, payload);
    String steward = node.putUser("contested", "steward");
    String list = "/v1/reviews?status=all&memberId=contested";
    String path =
        "/v1/reviews/" + node.get(list, steward).getText("/items/0/reviewId") + "/resolution";
    node.tryPost(
            path + "?asOf=" + payload.required("systemTime").asText(),
            steward,
            "{'note': 'Unseen'}")
        .assertProblem(409, "reviewChanged");
    assertOpenCountMatchesList();

    List<Response> replies =
        IntStream.range(0, 8)
            .parallel()
            .mapToObj(i -> node.tryPost(path, steward, "{'note': 'note %s'}".formatted(i)))
            .toList();

    Response resolved = node.get(list, steward);
    String note = resolved.getText("/items/0/resolution/note");
    for (int i = 0; i < replies.size(); i++) {
      if (note.equals("note " + i)) {
        assertThat(replies.get(i).status()).isEqualTo(200);
      } else {
        replies.get(i).assertProblem(409, "alreadyResolved");
        assertThat(replies.get(i).getText("/detail")).contains("user:contested", note);
      }
    }
    assertThat(node.post(path, steward, "{'note': '%s'}".formatted(note)).getText("/systemTime"))
        .isEqualTo(resolved.getText("/items/0/resolution/systemTime"));
    assertOpenCountMatchesList();
  }

  @Test
  void secondResolutionOfQuarantineItemIsRefused() {
    String source = "/v1/sources/contested-home";
    node.post(
        source + "/observations",
        node.putSource("contested-home", "home"),
        "{'observations': [], 'quarantine': [{'quarantineId': 'q', 'cause': 'No date'}]}");
    String path = source + "/quarantine/q/resolution";
    node.post(path, ADMIN, "{'reason': 'First'}");

    node.tryPost(path, ADMIN, "{'reason': 'Second'}").assertProblem(409, "alreadyResolved");
    node.post(path, ADMIN, "{'reason': 'First'}");
  }

  @Test
  void partialMemberUpdateErasesNothing() {
    String steward = node.putUser("partial", "steward");
    String batch = "{'members': [{'memberId': 'partial', %s}]}";
    String identifier = "'identifiers': [{'sourceId': 'partial', 'patientId': 'p'}]";
    node.tryPost("/v1/members", steward, batch.formatted(identifier))
        .assertProblem(400, "invalidRequest");
    node.post(
        "/v1/members",
        steward,
        batch.formatted(
            "'name': 'Ann', 'birthDate': '1940', 'sex': 'female', 'deceasedAt': '2026-01-02'"));

    node.post(
        "/v1/members", steward, batch.formatted("'name': 'Anne', 'birthDate': '', " + identifier));

    Response member = node.get("/v1/members/partial", steward);
    assertThat(
            Stream.of("/name", "/birthDate", "/sex", "/deceasedAt", "/identifiers/0/patientId")
                .map(member::getText))
        .containsExactly("Anne", "1940", "female", "2026-01-02T00:00:00Z", "p");
    node.tryPost("/v1/members", steward, batch.formatted("'alive': true, 'deceasedAt': '2026'"))
        .assertProblem(400, "invalidRequest");
    node.post("/v1/members", steward, batch.formatted("'alive': true"));
    assertThat(node.get("/v1/members/partial", steward).json().has("deceasedAt")).isFalse();
  }

  @Test
  void partialSourceUpdateErasesNothing() {
    String path = "/v1/sources/partial-home";
    for (String fields :
        List.of(", 'maxLag': 'PT5H', 'scope': 'linked'", ", 'timeZone': 'America/Chicago'", "")) {
      assertThat(
              node.send("PUT", path, ADMIN, ("{'kind': 'home'" + fields + "}").replace('\'', '"'))
                  .status())
          .isEqualTo(200);
    }

    assertThat(Stream.of("/maxLag", "/scope", "/timeZone").map(node.get(path, ADMIN)::getText))
        .containsExactly("PT5H", "linked", "America/Chicago");
  }

  @Test
  void splitNamesAnExistingTargetAndRefusesOtherDemographics() {
    var patient = new TestPatient(node, "mistyped");
    node.post(
        "/v1/members",
        ADMIN,
        "{'members': [{'memberId': 'stranger', 'name': 'Sam Other', 'birthDate': '1985-02-03', 'sex': 'male'}]}");
    String split =
        """
        {'changeId': 'mistyped', 'memberId': 'mistyped', 'intoMemberId': 'stranger', 'reason': 'Two people',
         'identifiers': [{'sourceId': 'mistyped-lab', 'patientId': 'mistyped'}]%s}
        """;

    Response preview = node.post("/v1/identity/splits/preview", ADMIN, split.formatted(""));
    Response refusal =
        node.tryPost(
            "/v1/identity/splits",
            ADMIN,
            split.formatted(
                ", 'member': {'name': 'New Person', 'birthDate': '1950', 'sex': 'female'}"));

    assertThat(preview.getText("/targetExists")).isEqualTo("true");
    assertThat(preview.getText("/target/name")).isEqualTo("Sam Other");
    refusal.assertProblem(409, "memberExists");
    assertThat(refusal.getText("/detail")).contains("Sam Other", "1985-02-03");
    assertThat(node.get("/v1/members/" + patient.memberId, ADMIN).json().get("identifiers"))
        .hasSize(2);
  }

  @Test
  void activationFromAnOutdatedBundleIsRefused() {
    Response base = node.get("/v1/rules", ADMIN);
    String bundle = base.getText("/bundle");
    String rule = findMetforminRule(bundle);
    String extended =
        bundle.replace(
            rule, rule + rule.replace("metformin-renal", "added").replace("45.0", "0.5"));
    String path = "/v1/rules/activate?replaces=";
    String other = node.putUser("other-admin", "admin");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(node.send("POST", path + base.getText("/activatedAt"), other, extended).status())
          .isEqualTo(200);
    }

    node.send("POST", path + base.getText("/activatedAt"), ADMIN, bundle)
        .assertProblem(409, "rulesChanged");
    node.send("POST", "/v1/rules/activate", ADMIN, bundle).assertProblem(409, "rulesChanged");

    Response active = node.get("/v1/rules", ADMIN);
    assertThat(active.getText("/bundle")).isEqualTo(extended);
    assertThat(node.send("POST", path + active.getText("/activatedAt"), ADMIN, bundle).status())
        .isEqualTo(200);

    // The other user's own later activation does not hide the removal.
    assertThat(node.send("POST", "/v1/rules/activate", other, bundle + "# A comment\n").status())
        .isEqualTo(200);
    Response refusal = node.send("POST", "/v1/rules/activate", other, extended);
    refusal.assertProblem(409, "rulesChanged");
    assertThat(refusal.getText("/detail")).contains("restores the rule added");
  }

  @Test
  void previewListsReissuesAndRemovals() {
    var tablet = new TestTablet(node, new TestPatient(node, "previewed"));
    tablet.sendAcceptance(1, tablet.downloadPayload());
    String bundle = node.get("/v1/rules", ADMIN).getText("/bundle");
    String rule = findMetforminRule(bundle);

    assertThat(previewEffects(bundle)).isEmpty();
    assertThat(
            previewEffects(bundle.replace(rule, rule.replaceFirst("version: \\d+", "version: 99"))))
        .containsExactly("reissued accepted");
    assertThat(previewEffects(bundle.replace(rule, rule.replace("metformin-renal", "renamed"))))
        .containsExactly("withdrawn ", "issued ");
  }

  @Test
  void previewListsChangesToCannotAssess() {
    new TestTablet(node, new TestPatient(node, "flagged")).downloadPayload();
    String bundle = node.get("/v1/rules", ADMIN).getText("/bundle");
    String added =
        findMetforminRule(bundle)
            .replace("metformin-renal", "unsourced")
            .replace("metformin.", "warfarin.");

    assertThat(
            node.send(
                    "POST",
                    "/v1/rules/preview",
                    ADMIN,
                    bundle.substring(0, bundle.indexOf("  - id: drug-allergy")) + added)
                .json()
                .required("changes"))
        .filteredOn(change -> change.get("memberId").asText().equals("flagged"))
        .map(change ->
            String.join(
                " ",
                change.get("ruleId").asText(),
                change.get("effect").asText(),
                change.path("cannotAssess").asText()))
        .containsExactly("drug-allergy none removed", "unsourced none added");
  }

  private List<String> previewEffects(String bundle) {
    return node.send("POST", "/v1/rules/preview", ADMIN, bundle)
        .json()
        .required("changes")
        .valueStream()
        .filter(change -> change.get("memberId").asText().equals("previewed"))
        .map(change -> change.get("effect").asText() + " " + change.path("reopens").asText())
        .toList();
  }

  private static String findMetforminRule(String bundle) {
    int start = bundle.indexOf("  - id: metformin-renal");
    return bundle.substring(start, bundle.indexOf("  - id:", start + 1));
  }

  /** The metric shows only what is indexed, so waiting for it also covers the indexed count. */
  private void assertOpenCountMatchesList() {
    new Polling(Duration.ofMillis(100), Duration.ofMinutes(1))
        .waitUntil(
            "the reviews are indexed",
            () -> {
              String metrics = node.get("/metrics", null).http().body();
              int listedCount = node.get("/v1/reviews", ADMIN).json().get("items").size();
              assertThat(node.get("/v1/reviews/count", ADMIN).json().get("openCount").asInt())
                  .isEqualTo(listedCount);
              return metrics.contains("cireda_open_reviews " + listedCount + ".0");
            });
  }
}
