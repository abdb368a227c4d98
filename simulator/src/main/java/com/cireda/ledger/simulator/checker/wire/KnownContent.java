package com.cireda.ledger.simulator.checker.wire;

import com.cireda.ledger.client.compact.CompactCodec;
import com.cireda.ledger.client.compact.HeldContent;
import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.protocol.Wire;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The versions and dictionaries that one device has received, which later replies may omit.
 * Thread-safe.
 */
public final class KnownContent {
  private final Map<Long, ByteString> contentByDigest = new HashMap<>();
  private List<Long> lastVersionDigests = List.of();
  private List<Long> lastDictionaryDigests = List.of();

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
    if (bundle.hasDictionary()) {
      resolveContent(bundle.getDictionaryBuilder(), held);
    }
    bundle
        .getEntriesBuilderList()
        .forEach(entry ->
            entry.getVersionsBuilderList().forEach(version -> resolveContent(version, held)));
    Wire.PackageBundle expanded = HeldContent.NONE.expandBundle(bundle.build());
    lastVersionDigests =
        expanded.getEntriesList().stream()
            .flatMap(entry -> entry.getVersionsList().stream())
            .map(this::addContent)
            .toList();
    lastDictionaryDigests =
        expanded.hasDictionary() ? List.of(addContent(expanded.getDictionary())) : List.of();
    return builder.setBundle(expanded).build().toByteArray();
  }

  /**
   * Lists the digests of the last reply's dictionary, and of its versions that {@code filter}
   * accepts.
   */
  public synchronized List<Long> listLastDigests(Predicate<Long> filter) {
    return Stream.concat(lastDictionaryDigests.stream(), lastVersionDigests.stream().filter(filter))
        .toList();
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
