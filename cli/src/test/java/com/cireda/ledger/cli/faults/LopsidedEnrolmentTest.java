package com.cireda.ledger.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.cli.acceptance.SharedCluster;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Enrolments with extreme numbers of sources. */
@Order(SharedCluster.BEFORE_START)
class LopsidedEnrolmentTest extends SmallHeapTestBase {
  @Test
  void swappedIdentifierFields() {
    for (int first = 0; first < 88_000; first += 8000) {
      assertThat(enrollSwapped(first, 8000).status()).isIn(200, 400);
    }
    // A request with at most 64 unregistered sources is accepted.
    for (int first = 0; first < 16_000; first += 8) {
      enrollSwapped(first, 8).requireBody();
    }
  }

  private Outcome enrollSwapped(int firstIndex, int memberCount) {
    IntFunction<Object> createMember =
        index ->
            Map.of(
                "memberId",
                "swapped" + index,
                "name",
                "A",
                "birthDate",
                "1950",
                "sex",
                "male",
                "identifiers",
                IntStream.range(0, 8)
                    .mapToObj(source ->
                        Map.of("sourceId", index + "-" + source, "patientId", "s" + source))
                    .toList());
    var members = IntStream.range(firstIndex, firstIndex + memberCount).mapToObj(createMember);
    client.clearExchanges();
    return client.send(client.createAdminPost("/v1/members", Map.of("members", members.toList())));
  }
}
