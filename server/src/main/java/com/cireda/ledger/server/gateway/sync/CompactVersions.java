package com.cireda.ledger.server.gateway.sync;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.cireda.ledger.core.model.RecommendationVersion;
import com.cireda.ledger.core.partition.VersionId;
import com.cireda.ledger.core.storage.ByteCache;
import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.protocol.Wire;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Versions in the form in which they are sent, with their digests. Thread-safe. */
final class CompactVersions {
  /** A cached value is the digest, the dictionary length (0 for plain content) and the content. */
  private static final int HEADER_BYTES = CompactFormat.DIGEST_BYTES + Short.BYTES;

  @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
  record Entry(byte[] digest, Wire.Content content) {}

  private final ByteCache cache;
  private final VersionDictionary dictionary = new VersionDictionary();

  CompactVersions(ByteCache cache) {
    this.cache = cache;
  }

  Entry getDictionary() {
    VersionDictionary.Snapshot snapshot = dictionary.getSnapshot();
    return new Entry(snapshot.digest(), snapshot.content());
  }

  @Nullable Entry findEntry(VersionId id) {
    byte[] value = cache.get(id.encodeKey(), true);
    if (value == null) {
      return null;
    }
    int dictionaryLength = ByteBuffer.wrap(value).getShort(CompactFormat.DIGEST_BYTES);
    ByteString bytes = unsafeWrap(value, HEADER_BYTES, value.length - HEADER_BYTES);
    Wire.Content.Builder content = Wire.Content.newBuilder().setDictionaryLength(dictionaryLength);
    return new Entry(
        Arrays.copyOf(value, CompactFormat.DIGEST_BYTES),
        (dictionaryLength == 0 ? content.setPlain(bytes) : content.setDeflated(bytes)).build());
  }

  Entry addVersion(RecommendationVersion version) {
    Wire.Version wire = WireMessages.encodeVersion(version);
    byte[] plain = wire.toByteArray();
    var entry =
        new Entry(
            CompactFormat.createDigest().digest(plain),
            Boolean.getBoolean("plain")
                ? Wire.Content.newBuilder().setPlain(unsafeWrap(plain)).build()
                : dictionary.compressVersion(wire, plain));
    putEntry(VersionId.of(version), entry);
    return entry;
  }

  private void putEntry(VersionId id, Entry entry) {
    Wire.Content content = entry.content();
    ByteString bytes = content.hasPlain() ? content.getPlain() : content.getDeflated();
    ByteBuffer value = ByteBuffer.allocate(HEADER_BYTES + bytes.size());
    bytes.copyTo(value.put(entry.digest()).putShort((short) content.getDictionaryLength()));
    cache.put(id.encodeKey(), value.array());
  }
}
