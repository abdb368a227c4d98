package com.cireda.ledger.simulator.tablets;

import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.SyncRequest;
import com.cireda.ledger.client.compact.CompactCodec;
import com.cireda.ledger.client.transport.Attempt;
import com.cireda.ledger.client.transport.Reply;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.TruncatedReplyException;
import com.cireda.ledger.client.transport.UnavailableException;
import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.simulator.checker.wire.IncrementalReplies;
import com.cireda.ledger.simulator.checker.wire.KnownContent;
import com.cireda.ledger.simulator.checker.wire.PackageSummary;
import com.cireda.ledger.simulator.checker.wire.SyncReply;
import com.cireda.ledger.simulator.checker.wire.Verdict;
import com.cireda.ledger.simulator.history.Body;
import com.cireda.ledger.simulator.measure.Meter;
import com.cireda.ledger.simulator.measure.RecordedTransport;
import com.cireda.ledger.simulator.measure.RunPlan;
import com.cireda.ledger.simulator.population.Population;
import com.cireda.ledger.simulator.scenario.Scenario;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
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

  private RecordedTransport transport;
  private SyncClient client;
  private String linkName = "";
  private final IncrementalState incremental = new IncrementalState();

  /** The held packages that the next incremental sync does not offer. */
  private Set<String> withheldIds = Set.of();

  private final DeviceClient encoder;
  private final String token;
  private final Scenario.Syncs settings;
  private final Scenario.ClientFaults faults;
  private final RandomGenerator random;
  private final ActionGenerator actionGenerator;
  private final Map<String, PackageSummary> packagesByMemberId = new LinkedHashMap<>();
  private KnownContent heldContent = new KnownContent();

  /** If so, the history has all content that a reply can omit. */
  private boolean hasRecordedAllPackages = true;

  private PreparedSync nextSync;
  private boolean usesOtherGateway;
  private @Nullable PreparedSync syncWithGap;
  private @Nullable PreparedSync syncWithReuse;
  private @Nullable Runnable replyProcessor;

  /** Counts and records a request's attempts, but withholds its first final one if asked to. */
  private final class AttemptRecorder implements RecordedTransport.Interceptor {
    final CompletableFuture<Attempt> finalAttempt = new CompletableFuture<>();
    final AtomicInteger attemptCount = new AtomicInteger();
    final long startNanos = System.nanoTime();
    final Queue<Attempt> attempts = new ConcurrentLinkedQueue<>();
    volatile boolean wasRefused;
    volatile @Nullable Body truncatedBody;
    volatile int truncatedBytes;
    private final PreparedSync sync;
    private final boolean withholdsFinal;

    AttemptRecorder(PreparedSync sync, boolean withholdsFinal) {
      this.sync = sync;
      this.withholdsFinal = withholdsFinal;
    }

    @Override
    public boolean interceptAttempt(Attempt attempt) {
      Reply reply = attempt.reply();
      attempts.add(attempt);
      // An attempt that lost a hedge may still be in flight.
      attemptCount.updateAndGet(count -> Math.max(count + 1, attempt.number()));
      if (reply != null && reply.isRetryLater()) {
        wasRefused = true;
      }
      if (!(withholdsFinal
          && reply != null
          && reply.status() == 200
          && finalAttempt.complete(attempt))) {
        Body body = RecordedTransport.getReplyBody(attempt);
        Body expanded = body == null ? null : expandHeldContent(sync, body);
        transport.recordAttempt(attempt, sync.recordedBody(), expanded);
        if (attempt.failure() instanceof TruncatedReplyException truncation && expanded != null) {
          truncatedBytes = truncation.getReceived().wireBody().length;
          truncatedBody = expanded;
        }
      }
      return true;
    }
  }

  /** {@code client} must send through {@code transport}. */
  public SimulatedDevice(
      RunPlan plan,
      RecordedTransport transport,
      SyncClient client,
      String deviceId,
      String token,
      Set<String> sharedMemberIds,
      Scenario.ClientFaults faults) {
    this.transport = transport;
    this.client = client;
    this.token = token;
    settings = plan.scenario().syncs();
    this.faults = faults;
    encoder = new DeviceClient(transport.getTransport(), deviceId, token);
    random = plan.createRandom("device", deviceId.hashCode());
    actionGenerator =
        new ActionGenerator(
            new Population(plan.population()),
            deviceId,
            sharedMemberIds,
            settings,
            faults.invalidActionShare(),
            random);
    nextSync = encodeSync(List.of());
  }

  /** Sends the later syncs over the link of class {@code name}. */
  void setLink(String name, RecordedTransport linkTransport) {
    linkName = name;
    transport = linkTransport;
    client = linkTransport.getTransport()::execute;
  }

  boolean awaitNews(Duration timeout) throws InterruptedException {
    return encoder.awaitNews(incremental.getSystemTime(), timeout);
  }

  private boolean isIncremental() {
    return settings.client() == Scenario.Client.INCREMENTAL;
  }

  boolean hasUnreadReply() {
    return replyProcessor != null;
  }

  /** Reads the last sync's reply and queues new actions. The first sync only downloads. */
  public void prepareSync(int actionCount) {
    Objects.requireNonNull(replyProcessor, "no sync has run since the last call").run();
    replyProcessor = null;
    List<Action> actions =
        actionGenerator.generateActions(packagesByMemberId.values(), actionCount);
    if (isIncremental()) {
      withheldIds =
          packagesByMemberId.values().stream()
              .map(PackageSummary::packageId)
              .filter(_ -> random.nextDouble() >= settings.heldVersionShare())
              .collect(Collectors.toSet());
    }
    nextSync = encodeSync(actions);
    usesOtherGateway =
        settings.otherGatewayShare() > 0 && random.nextDouble() < settings.otherGatewayShare();
    syncWithGap =
        actions.size() > 1 && random.nextDouble() < faults.sequenceGapShare()
            ? encodeSync(actions.subList(1, actions.size()))
            : null;
    syncWithReuse =
        actions.size() > 1 && random.nextDouble() < faults.sequenceReuseShare()
            ? encodeSync(List.of(changeKind(actions.getLast())))
            : null;
  }

  void openUnscheduledVisit(String memberId) throws InterruptedException {
    client.execute(
        createJsonRequest("access", Map.of("memberId", memberId, "reason", "Urgent visit")));
  }

  /**
   * Sends the prepared sync until its verdicts and packages have arrived.
   *
   * @param checkedShare the probability that the history gets the packages in full
   * @return the {@link System#nanoTime} of that arrival
   */
  public long runSync(long dueNanos, double checkedShare, Meter meter) throws InterruptedException {
    if (syncWithGap != null) {
      sendUntimed(syncWithGap);
    }
    if (random.nextDouble() < faults.lostReplyShare()) {
      transport.recordAttempt(
          sendUntilDecided(meter).finalAttempt.join(), nextSync.recordedBody(), null);
    }
    AttemptRecorder recorder = sendUntilDecided(meter);
    PreparedSync sync = nextSync;
    Attempt attempt = recorder.finalAttempt.join();
    if (!linkName.isEmpty()) {
      meter.addSample("link." + linkName, dueNanos, attempt.endNanos());
      meter.addCount("link." + linkName + ".requestBytes", sync.request().getWireBody().length);
      meter.addCount(
          "link." + linkName + ".replyBytes",
          Objects.requireNonNull(attempt.reply()).wireBody().length);
    }
    meter.addSample(SYNC_SERIES, dueNanos, attempt.endNanos());
    if (settings.visit().isEnabled()) {
      meter.addSample(actionGenerator.getSizeSeries(), dueNanos, attempt.endNanos());
    }
    meter.addCount("sync.refused", recorder.wasRefused ? 1 : 0);
    meter.addCount("sync.attempts", recorder.attemptCount.get());
    meter.addCount("sync.requestBytes", sync.request().getWireBody().length);
    boolean recordsPackages = random.nextDouble() < checkedShare;
    replyProcessor = () -> readReply(sync, attempt, recordsPackages, meter);
    if (random.nextDouble() < faults.resendShare()) {
      sendRequest(sync.request().withTag(new AttemptRecorder(sync, false)));
    }
    if (syncWithReuse != null) {
      sendUntimed(syncWithReuse);
    }
    return attempt.endNanos();
  }

  /** Records a final reply, in full or as its summary, and takes its packages. */
  private void readReply(PreparedSync sync, Attempt attempt, boolean recordsPackages, Meter meter) {
    Body body = Objects.requireNonNull(RecordedTransport.getReplyBody(attempt));
    meter.addCount("sync.replyBytes", body.bytes().length);
    SyncReply reply;
    Body recorded;
    if (isIncremental() && body.format() == Body.Format.COMPACT) {
      Wire.IncrementalReply wire = IncrementalReplies.parseMessage(body.decode());
      incremental.measureReply(attempt, wire, meter);
      if (settings.online()) {
        incremental.measureAlerts(attempt, wire, meter);
      }
      incremental.applyHead(wire.getHead());
      Wire.IncrementalReply expanded =
          sync.content().expandIncremental(sync.request().body(), wire);
      reply = SyncReply.summarize(expanded);
      recorded =
          hasRecordedAllPackages || !recordsPackages
              ? body
              : Body.of(Body.Format.COMPACT, expanded.toByteArray()).compress();
      hasRecordedAllPackages &= recordsPackages;
    } else {
      reply = SyncReply.summarize(body);
      recorded = expandHeldContent(sync, body);
    }
    transport.recordAttempt(
        attempt, sync.recordedBody(), recordsPackages ? recorded : reply.toCondensedBody());
    heldContent = sync.content();
    applyReply(reply, meter);
  }

  /** Restores the versions that a reply omits, because the history may lack the earlier reply. */
  private Body expandHeldContent(PreparedSync sync, Body reply) {
    return (isIncremental() || settings.heldVersionShare() > 0)
            && reply.format() == Body.Format.COMPACT
        ? Body.of(
            Body.Format.COMPACT, sync.content().expandReply(sync.request().body(), reply.decode()))
        : reply;
  }

  private PreparedSync encodeSync(List<Action> actions) {
    List<SyncRequest.Held> held =
        packagesByMemberId.values().stream()
            .map(summary -> new SyncRequest.Held(summary.memberId(), summary.packageId()))
            .toList();
    heldContent =
        heldContent.selectPackages(held.stream().map(SyncRequest.Held::packageId).toList());
    var sync =
        new SyncRequest(
            actions,
            held,
            null,
            isIncremental() ? incremental.getSystemTime() : null,
            null,
            List.of(),
            /* clinicianNotices= */ false,
            settings.chart());
    if (isIncremental() && CompactCodec.canEncode(sync)) {
      return PreparedSync.ofIncremental(createIncrementalRequest(sync), heldContent);
    }
    return PreparedSync.ofCondensed(
        settings.client() == Scenario.Client.JAVA && CompactCodec.canEncode(sync)
            ? encoder.createCompactSyncRequest(
                sync,
                heldContent.listLastDigests(_ -> random.nextDouble() < settings.heldVersionShare()))
            : createJsonRequest("sync", sync),
        sync,
        heldContent);
  }

  /** Equals the request of {@link DeviceClient}, which would digest every held chart again. */
  private Request createIncrementalRequest(SyncRequest sync) {
    Wire.SyncRequest offer =
        heldContent
            .createOffer(packagesByMemberId.values(), id -> !withheldIds.contains(id))
            .build();
    return encoder.createSyncRequest(
        CompactCodec.createRequest(sync, List.of())
            .clearHeld()
            .mergeFrom(offer)
            .setIncremental(incremental.createOptions())
            .build());
  }

  private Request createJsonRequest(String resource, Object body) {
    String deviceId = encoder.getDeviceId();
    return Request.of(
            "POST", Request.formatPath("/v1/devices/%s/%s", deviceId, resource), token, body)
        .withAffinityKey(deviceId);
  }

  private AttemptRecorder sendUntilDecided(Meter meter) throws InterruptedException {
    var recorder = new AttemptRecorder(nextSync, true);
    while (true) {
      Request request = nextSync.request().withTag(recorder);
      if (usesOtherGateway) {
        request = request.withAffinityKey(createNextGatewayKey(encoder.getDeviceId()));
      }
      sendRequest(request);
      Body truncated = recorder.truncatedBody;
      if (recorder.finalAttempt.isDone()) {
        SlowSyncLog.recordSync(recorder.startNanos, recorder.attempts);
        return recorder;
      } else if (truncated == null) { // Status 202, or a reply that ended before its verdicts.
        Thread.sleep(VERDICT_POLL_INTERVAL);
      } else {
        if (!linkName.isEmpty()) {
          meter.addCount("link." + linkName + ".truncatedBytes", recorder.truncatedBytes);
        }
        incremental.applyHead(IncrementalReplies.parseMessage(truncated.decode()).getHead());
        heldContent = nextSync.content();
        applyReply(SyncReply.summarize(truncated), meter);
        nextSync = encodeSync(List.of());
        recorder = new AttemptRecorder(nextSync, true);
      }
    }
  }

  /** Returns a key whose hash code is one higher, so that it selects the next gateway. */
  private static String createNextGatewayKey(String key) {
    int lastIndex = key.length() - 1;
    return key.substring(0, lastIndex) + (char) (key.charAt(lastIndex) + 1);
  }

  /**
   * An incremental reply may end early, since a link that drops connections may never carry all of
   * it.
   */
  private void sendRequest(Request request) throws InterruptedException {
    if (!isIncremental()) {
      client.execute(request);
      return;
    }
    InputStream body = transport.getTransport().openWireStream(request);
    try (body) {
      body.transferTo(OutputStream.nullOutputStream());
    } catch (IOException | UnavailableException _) {
      // The request's recorder has what arrived.
    }
  }

  /** Sends a request that the checker expects to be refused. */
  private void sendUntimed(PreparedSync sync) {
    transport.getTransport().send(sync.request().withTag(new AttemptRecorder(sync, false))).join();
  }

  private void applyReply(SyncReply reply, Meter meter) {
    reply.results().stream()
        .collect(
            Collectors.groupingBy(
                result -> Objects.requireNonNullElse(result.reason(), result.outcome()),
                Collectors.counting()))
        .forEach((verdict, count) -> meter.addCount("verdict." + verdict, count));
    if (settings.visit().isEnabled()) {
      for (Verdict result : reply.results()) {
        boolean isFinding = actionGenerator.isFinding(result.sequence());
        meter.addCount(isFinding ? "finding.count" : "decision.count", 1);
        if (result.outcome().equals("applied")) {
          meter.addCount(isFinding ? "finding.applied" : "decision.applied", 1);
        }
      }
    }
    for (var recall : reply.recalls()) {
      packagesByMemberId.values().removeIf(held -> held.packageId().equals(recall.packageId()));
    }
    meter.addCount("sync.recalls", reply.recalls().size());
    meter.addCount("package.count", reply.packages().size());
    for (PackageSummary summary : reply.listSummaries()) {
      packagesByMemberId.put(summary.memberId(), summary);
      meter.addCount("package.stale", summary.stale() ? 1 : 0);
      meter.addCount("package.bytes", summary.byteCount());
      meter.addCount("package.recommendations", summary.versions().size());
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
