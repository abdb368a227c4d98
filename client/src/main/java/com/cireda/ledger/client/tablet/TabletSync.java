package com.cireda.ledger.client.tablet;

import com.cireda.ledger.client.DeviceClient;
import com.cireda.ledger.client.api.AccessReply;
import com.cireda.ledger.client.api.Action;
import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.SyncReply;
import com.cireda.ledger.client.api.SyncRequest;
import com.cireda.ledger.client.compact.CompactCodec;
import com.cireda.ledger.client.compact.CompactJson;
import com.cireda.ledger.client.compact.DecodedReply;
import com.cireda.ledger.client.compact.HeldContent;
import com.cireda.ledger.client.compact.HeldPackages;
import com.cireda.ledger.client.compact.ReplyReader;
import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.client.transport.Reply;
import com.cireda.ledger.client.transport.UnavailableException;
import com.cireda.ledger.protocol.Wire;
import com.google.protobuf.ByteString;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One sync of a tablet: its requests, and what it does after each refusal or lost reply. */
final class TabletSync {
  private static final int RESEND_COUNT_MAX = 8;
  private static final int READ_COUNT_MAX = 500;
  private static final Duration DOWNLOAD_SAVE_INTERVAL = Duration.ofSeconds(2);

  /** What a sync passes on to the next one. It is not stored. */
  static final class History {
    /** As the next cursor, it confirms the recalls of that reply. */
    private @Nullable Instant lastReplacedReplyTime;

    /** After a failed verification, a sync relies on no stored key or content. */
    private boolean distrustsStore;
  }

  private record Exchange(
      SyncRequest request,
      HeldPackages held,
      Wire.Incremental options,
      BatchLimit.Batch batch,
      long sentThrough,
      boolean isLastBatch) {}

  private enum Progress {
    COMPLETE,
    HALTED,
    PARTIAL,
    RESEND
  }

  private final DeviceClient client;
  private final TabletStore store;
  private final InstantSource clock;
  private final History history;
  private final boolean downloads;
  private final BatchLimit batchLimit = new BatchLimit();
  private final ResumeLimit resumeLimit;
  private final List<SyncReply.Result> results = new ArrayList<>();
  private final List<SyncReply.Recall> recalls = new ArrayList<>();

  /** True while looking for a reused sequence. */
  private boolean sendsSingly;

  private @Nullable Instant visitsOmittedFrom;

  /** The access that this sync requests, until its result arrives. */
  private Wire.Incremental.@Nullable Access access;

  private Wire.IncrementalReply.@Nullable AccessResult accessResult;

  TabletSync(
      DeviceClient client,
      TabletStore store,
      InstantSource clock,
      History history,
      boolean downloads) {
    this.client = client;
    this.store = store;
    this.clock = clock;
    this.history = history;
    this.downloads = downloads;
    resumeLimit = new ResumeLimit(client.getRequestTimeout());
  }

  SyncReport runSync() {
    try {
      int resendCount = 0;
      while (resendCount <= RESEND_COUNT_MAX) {
        switch (sendRequest(planExchange())) {
          case COMPLETE -> {
            storeDeviceKeys();
            return new SyncReport(null, results, recalls, visitsOmittedFrom);
          }
          case HALTED -> {
            return new SyncReport(
                new IllegalStateException(
                    "a partition has halted; only the other members' packages have arrived"),
                results,
                recalls,
                null);
          }
          case PARTIAL -> resendCount = 0;
          case RESEND -> ResumeLimit.backOff(resendCount++);
        }
      }
      return new SyncReport(
          new IllegalStateException(
              "verdicts are still missing after " + RESEND_COUNT_MAX + " resends"),
          results,
          recalls,
          null);
    } catch (ApiException
        | UnavailableException
        | InvalidPackageException
        | UncheckedIOException e) {
      history.distrustsStore |= e instanceof InvalidPackageException;
      return new SyncReport(e, results, recalls, null);
    }
  }

  /** Throws the failure of the sync, or the refusal of {@code requested}. */
  AccessReply runSyncWithAccess(Wire.Incremental.Access requested) {
    access = requested;
    RuntimeException failure = runSync().failure();
    if (failure != null) {
      throw failure;
    }
    if (accessResult == null) {
      throw new IllegalStateException(
          "device " + client.getDeviceId() + " was reassigned, and needs a new token");
    }
    byte[] json = Json.encode(CompactJson.convertMessage(accessResult));
    return new Reply(
            accessResult.hasStatus() ? accessResult.getStatus() : 200, Duration.ZERO, false, json)
        .requireSuccess()
        .parseBody(AccessReply.class);
  }

  /** Takes one request for each new clinician. */
  private void storeDeviceKeys() {
    try {
      if (store.lacksDeviceKeys()) {
        store.addDeviceKeys(client.fetchDeviceKeys());
      }
    } catch (ApiException | UnavailableException _) {
      // The sync itself is complete, and the next one asks again.
    }
  }

  private Exchange planExchange() {
    synchronized (store) {
      List<Action> pending = store.listAllPendingActions();
      List<Action> sendable = store.listSendableActions();
      BatchLimit.Batch batch =
          batchLimit.selectBatch(sendsSingly ? sendable.stream().limit(1).toList() : sendable);
      List<Action> actions = batch.actions();
      boolean isLastBatch =
          actions.size() == pending.size()
              && CompactCodec.canEncode(new SyncRequest(actions, List.of(), null));
      return new Exchange(
          store.createRequest(actions, downloads && isLastBatch, history.lastReplacedReplyTime),
          downloads && isLastBatch && !history.distrustsStore
              ? store.createOffer()
              : HeldPackages.NONE,
          createOptions(isLastBatch),
          batch,
          actions.isEmpty() ? store.getLastSequence() : actions.getLast().sequence(),
          isLastBatch);
    }
  }

  private Wire.Incremental createOptions(boolean isLastBatch) {
    var wire =
        Wire.Incremental.newBuilder()
            .setKeySetTag(history.distrustsStore ? 0 : store.getKeySetTag());
    if (!isLastBatch) {
      return wire.build();
    }
    store.getNotices().listUnsentReads().stream()
        .limit(READ_COUNT_MAX)
        .forEach(notice ->
            wire.addReadNoticesBuilder()
                .setDeviceId(Objects.requireNonNullElse(notice.deviceId(), client.getDeviceId()))
                .setSequence(notice.sequence())
                .setSystemTime(CompactCodec.toMicros(notice.systemTime())));
    return (access == null ? wire : wire.setAccess(access)).build();
  }

  private Progress sendRequest(Exchange exchange) {
    ReplyReader reader;
    try {
      if (!CompactCodec.canEncode(exchange.request())) {
        DecodedReply decoded = client.sendCompactSync(exchange.request(), HeldContent.NONE);
        var received =
            new ReceivedReply(
                decoded.body(), exchange.options().getReadNoticesCount(), null, false);
        return processReply(
            exchange,
            received,
            decoded.isComplete(),
            () -> addResults(received, store.storeReply(received)));
      }
      long startNanos = System.nanoTime();
      reader = client.openSync(exchange.request(), exchange.held(), exchange.options());
      batchLimit.recordSuccess(exchange.batch(), Duration.ofNanos(System.nanoTime() - startNanos));
    } catch (UnavailableException e) {
      if (!batchLimit.tryShrink(exchange.batch(), e)) {
        throw e;
      }
      return Progress.PARTIAL;
    } catch (ApiException e) {
      return handleRefusal(exchange, e);
    }
    try (reader) {
      return readReply(exchange, reader);
    } catch (UnavailableException truncation) {
      resumeLimit.awaitResume(truncation);
      return Progress.PARTIAL;
    }
  }

  private Progress handleRefusal(Exchange exchange, ApiException refusal) {
    if (isTokenRefusal(refusal)) {
      store.applyRevocation();
    }
    if (batchLimit.tryShrink(exchange.batch(), refusal)) {
      return Progress.PARTIAL;
    }
    switch (refusal.getCode()) {
      case "lostSystemTime" -> store.rewindLostVerdicts(getAcknowledgedThrough(refusal));
      case "sequenceReused" -> resolveReuse(exchange.request(), getAcknowledgedThrough(refusal));
      case "sequenceGap" -> {
        store.rewindOutbox(getAcknowledgedThrough(refusal));
        return Progress.RESEND;
      }
      default -> throw refusal;
    }
    return Progress.PARTIAL;
  }

  /** An intermediary's 401 must not delete anything. */
  private static boolean isTokenRefusal(ApiException failure) {
    return failure.getProblem().path("status").asInt() == 401
        && failure.getCode().equals("unauthenticated");
  }

  private static long getAcknowledgedThrough(ApiException refusal) {
    return refusal.getProblem().required("acknowledgedThrough").asLong();
  }

  private void resolveReuse(SyncRequest refused, long acknowledgedThrough) {
    if (refused.actions().size() > 1) {
      // The batch may begin with actions that were saved without a reply, and must keep their
      // numbers.
      sendsSingly = true;
    } else {
      store.renumberActions(acknowledgedThrough);
      sendsSingly = refused.actions().getFirst().sequence() < acknowledgedThrough;
    }
  }

  private Progress readReply(Exchange exchange, ReplyReader reader) {
    Instant deviceTime = clock.instant();
    Wire.IncrementalReply.Head head = reader.readHead();
    SyncReply reply =
        Json.MAPPER.convertValue(CompactJson.convertReply(head.getReply()), SyncReply.class);
    if (head.hasAccess()) {
      access = null;
      accessResult = head.getAccess();
    }
    boolean hasPackages = exchange.request().packages() == null;
    boolean isPartial = head.getReply().hasUnavailableCount();
    var received =
        new ReceivedReply(
            reply,
            isPartial ? 0 : exchange.options().getReadNoticesCount(),
            hasPackages ? deviceTime : null,
            isPartial);
    return processReply(
        exchange,
        received,
        reader.isComplete(),
        hasPackages || isPartial
            ? () -> receivePackages(exchange, received, head, reader)
            : () -> addResults(received, store.storeReply(received)));
  }

  /** Applies what must be deleted, and then calls {@code saver} if the reply has every verdict. */
  private Progress processReply(
      Exchange exchange, ReceivedReply received, boolean isComplete, Runnable saver) {
    SyncReply reply = received.body();
    boolean isReassigned = store.applyReassignment(reply);
    if (reply.tokenReplaced()) {
      history.lastReplacedReplyTime = reply.systemTime();
      store.applyRevocation();
    }
    // For the other recalls, storeReply erases only the facts that were kept from the package.
    List<SyncReply.Recall> deletions = reply.recalls().stream().filter(store::isDeletion).toList();
    recalls.addAll(deletions);
    store.deleteRecalled(deletions);
    List<Action> actions = exchange.request().actions();
    long expectedThrough =
        received.isPartial() && !actions.isEmpty()
            ? actions.getFirst().sequence() - 1
            : exchange.sentThrough();
    if (reply.acknowledgedThrough() < expectedThrough) {
      store.rewindOutbox(reply.acknowledgedThrough());
      return Progress.RESEND;
    }
    if (isReassigned) {
      return Progress.RESEND; // The request had the earlier clinician's noticesAfter.
    }
    if (received.isPartial()) {
      saver.run();
      return Progress.HALTED;
    }
    boolean decided = isComplete && reply.results().size() == actions.size();
    if (!decided) {
      return Progress.RESEND;
    }
    saver.run();
    visitsOmittedFrom = reply.visitsOmittedFrom();
    return exchange.isLastBatch()
            && (reply.tokenReplaced() || store.getNotices().listUnsentReads().isEmpty())
        ? Progress.COMPLETE
        : Progress.PARTIAL;
  }

  /** Each package is usable once it is verified. If the first one is invalid, nothing is stored. */
  private void receivePackages(
      Exchange exchange,
      ReceivedReply received,
      Wire.IncrementalReply.Head head,
      ReplyReader reader) {
    PackageStore download =
        store.beginDownload(head, exchange.held().listRenewed(exchange.request(), head));
    var manifestsBySignature = new HashMap<ByteString, Wire.Manifest>();
    long saveDueNanos = System.nanoTime();
    try {
      for (int missingCount = head.getPackageCount(); missingCount > 0; missingCount--) {
        resumeLimit.recordMissing(missingCount);
        Wire.PackageBundle signed = reader.readPackage();
        store.addPackage(
            download,
            VerifiedPackage.verifyEntry(
                signed,
                manifestsBySignature.computeIfAbsent(
                    signed.getSignature(), _ -> download.verifyManifest(signed)),
                exchange.held().expandEntry(signed.getEntries(0))));
        if (missingCount > 1 && System.nanoTime() - saveDueNanos >= 0) {
          addResults(received, store.saveDownload(received, download, false));
          saveDueNanos = System.nanoTime() + DOWNLOAD_SAVE_INTERVAL.toNanos();
        }
      }
    } catch (UnavailableException truncation) {
      addResults(received, store.saveDownload(received, download, false));
      throw truncation;
    }
    store.completeDownload(download);
    addResults(
        received,
        store.saveDownload(received, download, head.getReply().getUnavailableCount() == 0));
    history.distrustsStore = false;
  }

  private void addResults(ReceivedReply received, List<SyncReply.Result> ownResults) {
    results.addAll(ownResults);
    if (!received.body().results().isEmpty()) {
      resumeLimit.recordProgress();
    }
  }
}
