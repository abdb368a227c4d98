package com.cireda.ledger.server.gateway.sync;

import static com.cireda.ledger.protocol.CompactFormat.DIGEST_BYTES;

import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.storage.ByteCache;
import com.cireda.ledger.engine.storage.CacheCounter;
import com.cireda.ledger.model.RecommendationVersion;
import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.server.gateway.json.InternTable;
import com.cireda.ledger.server.gateway.json.OutputBuffer;
import com.cireda.ledger.service.advice.RenderedVersions;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serialized versions with their digests. Half of a version is its conclusion and its list of
 * sources, which are interned. Compressing each version instead made replies larger and a cold
 * gateway slower (journal/compact-sync.md). Thread-safe.
 */
final class CompactVersions {
  /**
   * The digest, the indexes of the two interned parts, the number of bytes between them, and the
   * system time.
   */
  private static final int HEADER_BYTES =
      DIGEST_BYTES + 2 * Short.BYTES + Integer.BYTES + Long.BYTES;

  private final ByteCache cache;
  private final InternTable<byte[]> parts = new InternTable<>(Function.identity());

  CompactVersions(ByteCache cache) {
    this.cache = cache;
  }

  /** Returns an entry, which starts with the version's digest. */
  byte @Nullable [] findEntry(VersionId id) {
    return cache.get(id.encodeKey(), true);
  }

  /** Adds the entries of those {@code ids} that have one to {@code found}. */
  void findEntries(List<VersionId> ids, Map<VersionId, byte[]> found) {
    cache.getAll(ids, VersionId::encodeKey, RenderedVersions.MAX_HELD_BYTES, found::put);
    CacheCounter.VERSIONS.recordLookups(ids.size(), found.size());
  }

  byte[] addEntry(RecommendationVersion version) {
    Wire.Version wire = WireMessages.encodeVersion(version);
    byte[] plain = wire.toByteArray();
    // Fields are serialized in order. Any other offsets would only intern less.
    int conclusionEnd =
        Wire.Version.newBuilder()
            .setRuleVersion(wire.getRuleVersion())
            .setSeverity(wire.getSeverity())
            .setSummary(wire.getSummary())
            .build()
            .getSerializedSize();
    int sourcesStart = plain.length - wire.getWatermarks().getSerializedSize();
    int sourcesEnd =
        plain.length
            - wire.getWatermarks().toBuilder().clearSourceIds().build().getSerializedSize();
    short conclusionIndex = parts.internRange(plain, 0, conclusionEnd);
    short sourcesIndex = parts.internRange(plain, sourcesStart, sourcesEnd);
    int middleStart = parts.getValue(conclusionIndex).length;
    int tailStart = sourcesStart + parts.getValue(sourcesIndex).length;
    byte[] entry =
        ByteBuffer.allocate(HEADER_BYTES + sourcesStart - middleStart + plain.length - tailStart)
            .put(CompactFormat.createDigest().digest(plain))
            .putShort(conclusionIndex)
            .putShort(sourcesIndex)
            .putInt(sourcesStart - middleStart)
            .putLong(version.getSystemTime())
            .put(plain, middleStart, sourcesStart - middleStart)
            .put(plain, tailStart, plain.length - tailStart)
            .array();
    cache.put(VersionId.of(version).encodeKey(), entry);
    return entry;
  }

  static long getSystemTime(byte[] entry) {
    return ByteBuffer.wrap(entry).getLong(HEADER_BYTES - Long.BYTES);
  }

  int measureVersion(byte[] entry) {
    ByteBuffer header = ByteBuffer.wrap(entry);
    return parts.getValue(header.getShort(DIGEST_BYTES)).length
        + parts.getValue(header.getShort(DIGEST_BYTES + Short.BYTES)).length
        + entry.length
        - HEADER_BYTES;
  }

  void writeVersion(byte[] entry, OutputBuffer output) {
    ByteBuffer header = ByteBuffer.wrap(entry).position(DIGEST_BYTES);
    byte[] conclusion = parts.getValue(header.getShort());
    byte[] sources = parts.getValue(header.getShort());
    int tailStart = HEADER_BYTES + header.getInt();
    output.appendBytes(conclusion, 0, conclusion.length);
    output.appendBytes(entry, HEADER_BYTES, tailStart - HEADER_BYTES);
    output.appendBytes(sources, 0, sources.length);
    output.appendBytes(entry, tailStart, entry.length - tailStart);
  }
}
