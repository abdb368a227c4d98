package com.cireda.ledger.simulator.checker.wire;

import com.cireda.ledger.client.compact.CompactCodec;
import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.protocol.Wire;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The versions that one device has received, which later replies may omit. Thread-safe. */
public final class KnownContent {
  private final Map<Long, ByteString> contentByDigest = new HashMap<>();
  private List<Long> lastVersionDigests = List.of();

  /**
   * Returns the compact {@code reply} with all content in plain form. Content that was never
   * received is empty, so that its package fails its digest.
   */
  public synchronized byte[] expandReply(byte[] request, byte[] reply) {
    Wire.SyncReply.Builder builder = CompactCodec.parseReply(reply).toBuilder();
    List<Long> held =
        CompactCodec.parseMessage(Wire.SyncRequest.parser(), ByteString.copyFrom(request))
            .getHeldDigestsList();
    Wire.PackageBundle.Builder bundle = builder.getBundleBuilder();
    bundle
        .getEntriesBuilderList()
        .forEach(entry ->
            entry.getVersionsBuilderList().forEach(version -> resolveContent(version, held)));
    lastVersionDigests =
        bundle.getEntriesList().stream()
            .flatMap(entry -> entry.getVersionsList().stream())
            .map(this::addContent)
            .toList();
    return builder.build().toByteArray();
  }

  /** Lists the digests of the last reply's versions that {@code filter} accepts. */
  public synchronized List<Long> listLastDigests(Predicate<Long> filter) {
    return lastVersionDigests.stream().filter(filter).toList();
  }

  private void resolveContent(Wire.Content.Builder content, List<Long> held) {
    if (content.hasHeldIndex()) {
      content.setPlain(
          contentByDigest.getOrDefault(held.get(content.getHeldIndex()), ByteString.EMPTY));
    }
  }

  private long addContent(Wire.Content content) {
    long digest =
        CompactFormat.truncateDigest(
            CompactFormat.createDigest().digest(content.getPlain().toByteArray()));
    contentByDigest.putIfAbsent(digest, content.getPlain());
    return digest;
  }
}
