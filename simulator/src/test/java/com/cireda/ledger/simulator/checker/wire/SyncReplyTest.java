package com.cireda.ledger.simulator.checker.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.simulator.history.Body;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SyncReplyTest {
  /** The name imitates the markers, and evidence repeats the keys of the package's head. */
  private static final String PAYLOAD =
      """
      {"packageId":"p-1","memberId":"m-1","identityVersion":2,"systemTime":"1970-01-01T00:00:02Z",\
      "member":{"name":"Zoë \\"stale\\":true,\\"recommendations\\":"},"stale":false,"recommendations":[\
      {"recommendationId":"m-1:a","version":3,"supporting":[{"systemTime":"T0"}],"stale":true},\
      {"recommendationId":"m-1:b","version":10}]}\
      """;

  @Test
  void summaryKeepsVerdictsVersionsAndRecalls() {
    SyncReply reply =
        summarizePayloads(
            PAYLOAD, PAYLOAD.substring(0, PAYLOAD.indexOf("{\"recommendationId")) + "]}");

    assertThat(reply.results())
        .containsExactly(new Verdict(7, "conflict", "superseded", 1_000_000));
    assertThat(reply.recalls()).containsExactly(new SyncRequest.HeldPackage("Zoë", "p-0"));
    assertThat(reply.listSummaries())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("byteCount")
        .containsExactly(
            new PackageSummary(
                "p-1",
                "m-1",
                2,
                2_000_000,
                false,
                0,
                List.of(new Trace.Version("m-1:a", 3), new Trace.Version("m-1:b", 10)),
                List.of(),
                false,
                null),
            new PackageSummary(
                "p-1", "m-1", 2, 2_000_000, false, 0, List.of(), List.of(), false, null));
    assertThat(SyncReply.summarize(reply.toCondensedBody())).isEqualTo(reply);
  }

  @Test
  void replyCitesOnlyThePackagesOfItsNoticesAndConflicts() {
    var request =
        new SyncRequest(List.of(createAction(1), createAction(2)), List.of(), null, List.of());
    var reply =
        new SyncReply(
            1,
            2L,
            null,
            List.of(
                new Verdict(1, "applied", null, 1), new Verdict(2, "conflict", "superseded", 1)),
            List.of(),
            List.of(),
            new SyncReply.Download(0, 0, false, List.of(new SyncRequest.HeldPackage("m", "p-3"))),
            null);

    assertThat(Stream.of("p-1", "p-2", "p-3", "p-4"))
        .filteredOn(
            packageId -> reply.citesPackage(new SyncRequest.HeldPackage("m", packageId), request))
        .containsExactly("p-2", "p-3");
    assertThat(Stream.of("p-2", "p-3"))
        .noneMatch(packageId ->
            reply.citesPackage(new SyncRequest.HeldPackage("other", packageId), request));
  }

  private static Action createAction(long sequence) {
    return new Action(
        sequence, "m", "p-" + sequence, "m:a", 1, "accept", null, null, null, null, null);
  }

  @Test
  void summaryFailsIfTheHeadLacksAField() {
    assertThatThrownBy(() -> summarizePayloads(PAYLOAD.replace("\"stale\":false,", "")))
        .hasMessageContaining("stale");
  }

  private static SyncReply summarizePayloads(String... payloads) {
    return SyncReply.summarize(
        Body.of(
            Json.encode(
                Map.of(
                    "systemTime", "1970-01-01T00:00:02Z",
                    "acknowledgedThrough", 9,
                    "results",
                        List.of(
                            Map.of(
                                "sequence",
                                7,
                                "outcome",
                                "conflict",
                                "reason",
                                "superseded",
                                "systemTime",
                                "1970-01-01T00:00:01Z")),
                    "packages",
                        Stream.of(payloads)
                            .map(payload -> new SyncReply.Envelope("h", payload, "s"))
                            .toList(),
                    "recalls", List.of(new SyncRequest.HeldPackage("Zoë", "p-0"))))));
  }
}
