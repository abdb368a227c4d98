package com.cireda.ledger.server.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.model.Credential;
import com.cireda.ledger.service.transaction.Principal;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NewsDispatcherTest {
  private final AtomicBoolean isReady = new AtomicBoolean(true);
  private final NewsDispatcher dispatcher = new NewsDispatcher(() -> _ -> true, isReady::get);

  private List<CompletableFuture<Boolean>> startPolls(Stream<String> deviceIds) {
    return deviceIds
        .map(id ->
            dispatcher.startPoll(
                new Principal(Credential.Kind.DEVICE, id, 1), 0, Duration.ofHours(1)))
        .toList();
  }

  @Test
  void newsForEveryDeviceIsSignalledOverSeveralTicks() {
    var polls = startPolls(IntStream.range(0, 400).mapToObj(Integer::toString));
    for (int expectedCount : List.of(150, 300, 400)) {
      dispatcher.signalNews();
      assertThat(polls).filteredOn(poll -> poll.getNow(false)).hasSize(expectedCount);
    }
  }

  @Test
  void fifthPollOfADeviceEndsItsFirst() {
    assertThat(startPolls(Stream.generate(() -> "d").limit(5)))
        .map(CompletableFuture::isCompletedExceptionally)
        .containsExactly(true, false, false, false, false);
  }

  @Test
  void nodeThatIsNotReadyEndsItsPolls() {
    CompletableFuture<Boolean> poll = startPolls(Stream.of("d")).getFirst();
    dispatcher.expirePolls();
    assertThat(poll).isNotDone();

    isReady.set(false);
    dispatcher.expirePolls();
    assertThat(poll).isCompletedWithValue(false);
  }
}
