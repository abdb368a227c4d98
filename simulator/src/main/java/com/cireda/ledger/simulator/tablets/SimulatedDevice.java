package com.cireda.ledger.simulator.tablets;

import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.SyncRequest;
import com.cireda.ledger.client.transport.Attempt;
import com.cireda.ledger.client.transport.Reply;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.simulator.measure.Meter;
import com.cireda.ledger.simulator.measure.RecordedTransport;
import com.cireda.ledger.simulator.measure.RunPlan;
import com.cireda.ledger.simulator.scenario.Scenario;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One tablet with its own sequence numbers and packages. Not thread-safe.
 *
 * <p>A request is encoded before it falls due and a reply is decoded only when the next request is
 * prepared, so a wait holds only network and server time.
 */
public final class SimulatedDevice {
  /** The series of whole-sync waits. */
  public static final String SYNC_SERIES = "sync";

  private static final Duration VERDICT_POLL_INTERVAL = Duration.ofMillis(50);

  private final RecordedTransport transport;
  private final DeviceClient client;
  private final Scenario.ClientFaults faults;
  private final RandomGenerator random;
  private final ActionGenerator actionGenerator;
  private final Map<String, PackageSummary> packagesByMemberId = new LinkedHashMap<>();
  private Request nextRequest;
  private @Nullable Runnable replyProcessor;

  /** Counts a request's refusals and withholds its first final reply from the history. */
  private static final class SyncInterceptor implements RecordedTransport.Interceptor {
    final CompletableFuture<Attempt> finalAttempt = new CompletableFuture<>();
    final AtomicInteger refusalCount = new AtomicInteger();

    @Override
    public boolean interceptAttempt(Attempt attempt) {
      Reply reply = attempt.reply();
      if (reply != null && reply.isRetryLater()) {
        refusalCount.incrementAndGet();
      }
      return reply != null && reply.status() == 200 && finalAttempt.complete(attempt);
    }
  }

  public SimulatedDevice(
      RunPlan plan,
      RecordedTransport transport,
      String deviceId,
      String token,
      Set<String> sharedMemberIds,
      Scenario.ClientFaults faults) {
    this.transport = transport;
    client = new DeviceClient(transport.getTransport(), deviceId, token);
    this.faults = faults;
    random = plan.createRandom("device", deviceId.hashCode());
    actionGenerator =
        new ActionGenerator(
            sharedMemberIds,
            plan.scenario().syncs().sharedMemberWeight(),
            faults.invalidActionShare(),
            random);
    nextRequest = client.createSyncRequest(new SyncRequest(List.of(), List.of(), null));
  }

  boolean hasUnreadReply() {
    return replyProcessor != null;
  }

  /** Reads the last sync's reply and queues new actions. The first sync only downloads. */
  public void prepareSync(int actionCount) {
    Objects.requireNonNull(replyProcessor, "no sync has run since the last call").run();
    replyProcessor = null;
    List<SyncRequest.Held> held =
        packagesByMemberId.values().stream()
            .map(summary -> new SyncRequest.Held(summary.memberId(), summary.packageId()))
            .toList();
    List<Action> actions =
        actionGenerator.generateActions(packagesByMemberId.values(), actionCount);
    nextRequest = client.createSyncRequest(new SyncRequest(actions, held, null));
  }

  /**
   * Sends the prepared sync until its verdicts and packages have arrived.
   *
   * @param checkedShare the probability that the history gets the packages in full
   * @return the {@link System#nanoTime} of that arrival
   */
  public long runSync(long dueNanos, double checkedShare, Meter meter) throws InterruptedException {
    if (random.nextDouble() < faults.sequenceGapShare()) {
      sendAltered(actions -> actions.subList(1, actions.size()));
    }
    var interceptor = new SyncInterceptor();
    if (random.nextDouble() < faults.lostReplyShare()) {
      transport.recordAttempt(sendUntilDecided(new SyncInterceptor()), null);
    }
    Attempt attempt = sendUntilDecided(interceptor);
    meter.addSample(SYNC_SERIES, dueNanos, attempt.endNanos());
    meter.addCount("sync.refused", Math.min(1, interceptor.refusalCount.get()));
    meter.addCount("sync.attempts", attempt.number());
    meter.addCount("sync.requestBytes", nextRequest.body().length);
    boolean recordsPackages = random.nextDouble() < checkedShare;
    replyProcessor = () -> processReply(attempt, recordsPackages, meter);
    if (random.nextDouble() < faults.resendShare()) {
      transport.getTransport().execute(nextRequest);
    }
    if (random.nextDouble() < faults.sequenceReuseShare()) {
      sendAltered(actions -> List.of(changeKind(actions.getLast())));
    }
    return attempt.endNanos();
  }

  private Attempt sendUntilDecided(SyncInterceptor interceptor) throws InterruptedException {
    transport.getTransport().execute(nextRequest.withTag(interceptor));
    while (!interceptor.finalAttempt.isDone()) { // Status 202: saved, but not yet decided.
      Thread.sleep(VERDICT_POLL_INTERVAL);
      transport.getTransport().execute(nextRequest.withTag(interceptor));
    }
    return interceptor.finalAttempt.join();
  }

  private void processReply(Attempt attempt, boolean recordsPackages, Meter meter) {
    Reply reply = Objects.requireNonNull(attempt.reply());
    byte[] condensed = ReplyCondenser.condenseReply(reply.decodeBody());
    transport.recordAttempt(
        attempt,
        recordsPackages ? reply : new Reply(reply.status(), Duration.ZERO, false, condensed));
    CondensedReply body = Json.decode(condensed, CondensedReply.class);
    meter.addCount("sync.replyBytes", reply.wireBody().length);
    body.results().stream()
        .collect(
            Collectors.groupingBy(
                result -> Objects.requireNonNullElse(result.reason(), result.outcome()),
                Collectors.counting()))
        .forEach((verdict, count) -> meter.addCount("verdict." + verdict, count));
    for (CondensedReply.Recall recall : body.recalls()) {
      packagesByMemberId.values().removeIf(held -> held.packageId().equals(recall.packageId()));
    }
    meter.addCount("sync.recalls", body.recalls().size());
    for (CondensedReply.Entry entry : body.packages()) {
      PackageSummary summary = entry.summary();
      packagesByMemberId.put(summary.memberId(), summary);
      meter.addCount("package.count", 1);
      meter.addCount("package.stale", summary.stale() ? 1 : 0);
      meter.addCount("package.bytes", summary.escapedLength());
      meter.addCount("package.recommendations", summary.recommendations().size());
    }
  }

  /** Sends a variant of the prepared request that the checker expects to be refused. */
  private void sendAltered(UnaryOperator<List<Action>> alter) {
    SyncRequest original = Json.decode(nextRequest.body(), SyncRequest.class);
    if (original.actions().size() > 1) {
      var altered = new SyncRequest(alter.apply(original.actions()), original.held(), null);
      transport.getTransport().send(client.createSyncRequest(altered)).join();
    }
  }

  private static Action changeKind(Action action) {
    return new Action(
        action.sequence(),
        action.memberId(),
        action.packageId(),
        action.recommendationId(),
        action.recommendationVersion(),
        action.kind().equals("accept") ? "defer" : "accept",
        action.occurredAt(),
        null,
        null,
        null);
  }
}
