package com.cireda.ledger.server.gateway.sync;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.model.SigningKeys;
import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.server.gateway.http.Reply;
import com.cireda.ledger.server.gateway.http.Request;
import com.cireda.ledger.server.gateway.json.OutputBuffer;
import com.cireda.ledger.server.gateway.problem.ProblemException;
import com.cireda.ledger.server.gateway.signing.SigningKey;
import com.cireda.ledger.server.gateway.signing.SigningKeyRing;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.sync.ContentTag;
import com.cireda.ledger.service.sync.RenewalOffer;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.view.HeldPackage;
import com.cireda.ledger.service.view.PackageView;
import com.cireda.ledger.service.view.Recall;
import com.cireda.ledger.service.view.SyncReply;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One sync whose reply is a {@link Wire.IncrementalReply}. For one thread at a time.
 *
 * <p>The plan offers a package for renewal only if its tag fits the local catalog. If the catalog
 * changes that package between the plan and its entry, the reply is discarded and the sync is
 * committed again without that offer.
 */
public final class IncrementalSync {
  private final Ledger ledger;
  private final SyncService service;
  private final SigningKeyRing keyRing;
  private final VersionCache versions;
  private final Request httpRequest;
  private final SyncService.Request request;
  private final CompactRequestReader reader;
  private final long keySetTag;
  private final AttachedWrites writes;

  /** By member, the index of its held package if that has a content tag. */
  private final Map<String, Integer> offeredIndexes = new HashMap<>();

  private BundleWriter writer;
  private Wire.IncrementalReply.@Nullable AccessResult accessResult;

  IncrementalSync(
      Ledger ledger,
      SigningKeyRing keyRing,
      VersionCache versions,
      Request httpRequest,
      SyncService.Request request,
      CompactRequestReader reader) {
    this.ledger = ledger;
    service = ledger.getSync();
    this.keyRing = keyRing;
    this.versions = versions;
    this.httpRequest = httpRequest;
    this.request = request;
    this.reader = reader;
    Wire.Incremental options = Objects.requireNonNull(reader.getIncremental());
    keySetTag = options.getKeySetTag();
    writes = AttachedWrites.decode(options);
    for (int index = 0; index < request.held().size(); index++) {
      if (reader.getContentTags().get(index) != 0) {
        offeredIndexes.put(request.held().get(index).memberId(), index);
      }
    }
    writer = versions.createBundleWriter(reader.getHeldDigests());
  }

  /** The attached writes follow the actions, so that a refused sync applies none of them. */
  public CompletableFuture<Reply> startSync(Executor eventLoop) {
    Executor workers = service.createRequestExecutor();
    return service
        .startSync(
            httpRequest.getCaller(),
            writes.access() == null ? request : request.withoutPackages(),
            createOffer(Set.of(), 0),
            writer,
            eventLoop)
        .thenCompose(reply ->
            SyncService.runAfterCommit(() ->
                isFinal(reply)
                    ? CompletableFuture.completedFuture(reply)
                    : CompletableFuture.supplyAsync(() -> finishSync(reply), workers)))
        .thenApply(reply ->
            Reply.ofBody(CompactFormat.MEDIA_TYPE, createBody(reply))
                .withStatus(reply.complete() ? 200 : 202));
  }

  private boolean isFinal(SyncReply first) {
    return !first.hasDownload()
        || first.isUploadOnly()
        || (writes.isEmpty()
            && first.packages().size() <= SyncCodec.MAX_EVENT_LOOP_PACKAGE_COUNT
            && findChangedMembers(first).isEmpty());
  }

  /** Whether a sync would release {@code renewed} as the renewal of {@code issued}. */
  public static boolean hasSameContent(PackageView issued, PackageView renewed) {
    return listContent(issued).equals(listContent(renewed));
  }

  private static List<Object> listContent(PackageView view) {
    MessageDigest digest = CompactFormat.createDigest();
    new PackageEncoder(_ -> false).digestContent(view, digest);
    return List.of(
        ByteString.copyFrom(digest.digest()),
        view.chart() == null
            ? ByteSpan.EMPTY
            : Objects.requireNonNull(view.chart().chart()).content());
  }

  /** The renewed packages count, so that a resumed download is compressed like its first part. */
  private Reply.IncrementalBody createBody(SyncReply reply) {
    return reply.packages().size() > SyncCodec.MAX_EVENT_LOOP_PACKAGE_COUNT
        ? (Reply.LargeDownloadBody) output -> writeReply(reply, output)
        : output -> writeReply(reply, output);
  }

  private SyncReply finishSync(SyncReply first) {
    try {
      accessResult = first.complete() ? writes.commitWrites(ledger, httpRequest) : null;
      SyncReply reply = writes.access() == null ? first : repeatSync(Set.of(), first);
      Set<String> changedIds = findChangedMembers(reply);
      if (changedIds.isEmpty()) {
        return reply;
      }
      reply = repeatSync(changedIds, reply);
      return findChangedMembers(reply).isEmpty()
          ? reply
          : repeatSync(offeredIndexes.keySet(), reply);
    } catch (ProblemException e) {
      throw SyncService.createUnknownOutcome(e);
    }
  }

  private SyncReply repeatSync(Set<String> reissuedIds, SyncReply discarded) {
    writer = versions.createBundleWriter(reader.getHeldDigests());
    SyncReply reply =
        service.syncDevice(
            httpRequest.getCaller(),
            request,
            createOffer(reissuedIds, discarded.systemTime()),
            writer);
    if (reply.complete() && !discarded.complete() && !writes.isEmpty()) {
      // A complete reply tells the device that the attached writes were applied.
      throw new LedgerException(LedgerException.Code.UNAVAILABLE, "a partition was halted");
    }
    return reply;
  }

  private RenewalOffer createOffer(Set<String> excludedIds, long discardedTime) {
    return new RenewalOffer(
        Maps.transformValues(
            Maps.filterKeys(offeredIndexes, memberId -> !excludedIds.contains(memberId)),
            index ->
                new RenewalOffer.TaggedPackage(
                    request.held().get(index).packageId(), reader.getContentTags().get(index))),
        discardedTime);
  }

  /** Finds the members whose renewed package differs from the held one. */
  private Set<String> findChangedMembers(SyncReply reply) {
    var memberIds = new HashSet<String>();
    for (PackageView view : reply.packages()) {
      if (view.isRenewed()
          && !ContentTag.hasDigest(
              reader.getContentTags().get(getHeldIndex(view)), view.inputsDigest())) {
        memberIds.add(view.advice().member().getMemberId());
      }
    }
    return memberIds;
  }

  private int getHeldIndex(PackageView renewed) {
    return Objects.requireNonNull(offeredIndexes.get(renewed.advice().member().getMemberId()));
  }

  private void writeReply(SyncReply reply, OutputBuffer output) {
    SigningKey key = keyRing.getKey(reply.signingKeyGeneration());
    List<PackageView> issued = reply.packages().stream().filter(view -> !view.isRenewed()).toList();
    var head =
        Wire.IncrementalReply.Head.newBuilder()
            .setReply(CompactReplyWriter.encodeWithoutBundle(reply))
            .setPackageCount(issued.size());
    if (reply.hasDownload() && request.includePackages()) {
      addKeys(service.getSigningKeys(reply), head);
    }
    if (accessResult != null) {
      head.setAccess(accessResult);
    }
    if (issued.size() < reply.packages().size()) {
      addRenewal(reply.packages().stream().filter(PackageView::isRenewed).toList(), key, head);
    }
    output.writeBytes(Wire.IncrementalReply.newBuilder().setHead(head).build().toByteArray());
    Set<HeldPackage> recalled =
        reply.recalls().stream().map(Recall::held).collect(Collectors.toSet());
    writer.writePackages(issued, key, memberId -> findHeldTime(memberId, recalled), output);
  }

  /** Returns zero unless the device keeps a package of the member whose versions are known. */
  private long findHeldTime(String memberId, Set<HeldPackage> recalled) {
    Integer index = offeredIndexes.get(memberId);
    return index == null || recalled.contains(request.held().get(index))
        ? 0
        : service.findIssueTime(request.held().get(index).packageId());
  }

  private void addKeys(SigningKeys generations, Wire.IncrementalReply.Head.Builder head) {
    List<SigningKey> keys = keyRing.listPublishedKeys(generations);
    byte[] range = (keys.getFirst().getKeyId() + keys.getLast().getKeyId()).getBytes(UTF_8);
    long tag = CompactFormat.truncateDigest(CompactFormat.createDigest().digest(range));
    if (tag != keySetTag) {
      head.setKeySetTag(tag);
      keys.forEach(key -> head.addKeysBuilder().setKid(key.getKeyId()).setX(key.getPublicKey()));
    }
  }

  private void addRenewal(
      List<PackageView> renewed, SigningKey key, Wire.IncrementalReply.Head.Builder head) {
    PackageEncoder encoder = PackageEncoder.createAbridging(renewed);
    var renewals = Wire.Manifest.newBuilder();
    var held = new ArrayList<Wire.HeldPackage>(renewed.size());
    for (PackageView view : renewed) {
      int index = getHeldIndex(view);
      head.addRenewedIndexes(index);
      renewals.addRenewals(encoder.encodeRenewal(view));
      held.add(
          Wire.HeldPackage.newBuilder()
              .setPackageId(view.issued().getPackageId())
              .setContentTag(reader.getContentTags().get(index))
              .build());
    }
    renewals.setRenewedDigest(CompactFormat.digestRenewed(held));
    ByteString shared = encoder.encodeManifest(renewed.getFirst(), List.of()).toByteString();
    head.setRenewal(BundleWriter.signManifest(shared.concat(renewals.build().toByteString()), key));
  }
}
