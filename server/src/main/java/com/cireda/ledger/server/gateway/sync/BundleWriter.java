package com.cireda.ledger.server.gateway.sync;

import com.cireda.ledger.core.partition.VersionId;
import com.cireda.ledger.core.service.RenderedCharts;
import com.cireda.ledger.core.service.RenderedVersions;
import com.cireda.ledger.core.storage.ByteSpan;
import com.cireda.ledger.core.storage.WireWriter;
import com.cireda.ledger.core.view.Advice;
import com.cireda.ledger.core.view.PackageView;
import com.cireda.ledger.core.view.RecommendationView;
import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.server.gateway.format.ChartRenderings;
import com.cireda.ledger.server.gateway.json.OutputBuffer;
import com.cireda.ledger.server.gateway.signing.SigningKey;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Digests and signs the packages of one reply. Their versions are copied only to its output. */
final class BundleWriter implements RenderedVersions {
  /** A cached version, whose bytes belong at {@code offset} of {@link #entries}. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Insertion(int offset, byte[] version) {}

  private final CompactVersions versions;
  private final ChartRenderings.ReplyCharts charts;
  private final Map<VersionId, byte[]> foundVersions = HashMap.newHashMap(96);
  private final Map<Long, Integer> heldIndexes = new HashMap<>();
  private final List<Insertion> insertions = new ArrayList<>();
  private WireWriter entries = new WireWriter(0);
  private int insertedBytes;

  BundleWriter(CompactVersions versions, ChartRenderings cachedCharts, List<Long> heldDigests) {
    this.versions = versions;
    for (int index = 0; index < heldDigests.size(); index++) {
      heldIndexes.put(heldDigests.get(index), index);
    }
    charts = cachedCharts.beginReply(digest -> findHeld(digest) != null);
  }

  @Override
  public RenderedCharts getCharts() {
    return charts;
  }

  @Override
  public void removeRendered(List<VersionId> ids) {
    versions.findEntries(ids, foundVersions);
    ids.removeIf(foundVersions::containsKey);
  }

  /** Writes the bundle field of a {@link Wire.SyncReply}, once. */
  void writeBundle(List<PackageView> packages, SigningKey key, OutputBuffer output) {
    entries = new WireWriter(PackageEncoder.EXPECTED_PACKAGE_BYTES * packages.size());
    var encoder = new PackageEncoder();
    MessageDigest digest = CompactFormat.createDigest();
    var packageDigests = new ArrayList<byte[]>(packages.size());
    for (PackageView view : packages) {
      packageDigests.add(addEntry(encoder.encodePackage(view), view, digest));
    }
    ByteSpan manifest = encoder.encodeManifest(packages.getFirst(), packageDigests);
    var signed = new WireWriter(manifest.getLength() + 256);
    signed.putBytes(Wire.PackageBundle.MANIFEST_FIELD_NUMBER, manifest);
    signed.putText(Wire.PackageBundle.KEY_ID_FIELD_NUMBER, key.getKeyId());
    signed.putBytes(
        Wire.PackageBundle.SIGNATURE_FIELD_NUMBER,
        ByteSpan.of(key.signManifest(manifest.toByteString())));
    var header = new WireWriter(32);
    header.putHeader(
        Wire.SyncReply.BUNDLE_FIELD_NUMBER,
        signed.getLength() + entries.getLength() + insertedBytes);
    output.appendBytes(header.toSpan().data(), 0, header.getLength());
    output.appendBytes(signed.toSpan().data(), 0, signed.getLength());
    writeEntries(output);
  }

  /** Returns the package's digest. */
  private byte[] addEntry(ByteSpan payload, PackageView view, MessageDigest digest) {
    Advice advice = view.advice();
    digest.update(payload.data(), payload.start(), payload.getLength());
    digest.update(digest.digest());
    var cached = new ArrayList<byte[]>(advice.recommendations().size());
    int entryBytes = measureField(payload.getLength());
    for (RecommendationView recommendation : advice.recommendations()) {
      byte[] version = foundVersions.get(recommendation.id());
      cached.add(version != null ? version : versions.addEntry(recommendation.version()));
      digest.update(cached.getLast(), 0, CompactFormat.DIGEST_BYTES);
      entryBytes += measureField(measureContent(cached.getLast()));
    }
    ByteSpan chart = null;
    if (view.chart() != null) {
      ChartRenderings.Rendering rendering =
          charts.getRendering(advice.member().getMemberId(), view.chart());
      digest.update(rendering.digest());
      chart = encodeContent(rendering);
      entryBytes += measureField(chart.getLength());
    }
    entries.putHeader(Wire.PackageBundle.ENTRIES_FIELD_NUMBER, entryBytes);
    entries.putBytes(Wire.PackageBundle.Entry.PAYLOAD_FIELD_NUMBER, payload);
    for (byte[] version : cached) {
      addContent(version);
    }
    if (chart != null) {
      entries.putBytes(Wire.PackageBundle.Entry.VERSIONS_FIELD_NUMBER, chart);
    }
    return digest.digest();
  }

  private ByteSpan encodeContent(ChartRenderings.Rendering chart) {
    Wire.Content content =
        Objects.requireNonNullElseGet(
            findHeld(chart.digest()),
            () ->
                Wire.Content.newBuilder()
                    .setPlain(UnsafeByteOperations.unsafeWrap(chart.content()))
                    .build());
    return ByteSpan.of(content.toByteArray());
  }

  private void addContent(byte[] version) {
    entries.putHeader(Wire.PackageBundle.Entry.VERSIONS_FIELD_NUMBER, measureContent(version));
    Wire.Content held = findHeld(version);
    if (held != null) {
      entries.appendBytes(ByteSpan.of(held.toByteArray()));
      return;
    }
    int byteCount = versions.measureVersion(version);
    entries.putHeader(Wire.Content.PLAIN_FIELD_NUMBER, byteCount);
    insertions.add(new Insertion(entries.getLength(), version));
    insertedBytes += byteCount;
  }

  private int measureContent(byte[] version) {
    Wire.Content held = findHeld(version);
    return held == null ? measureField(versions.measureVersion(version)) : held.getSerializedSize();
  }

  private Wire.@Nullable Content findHeld(byte[] version) {
    Integer index =
        heldIndexes.isEmpty() ? null : heldIndexes.get(CompactFormat.truncateDigest(version));
    return index == null ? null : Wire.Content.newBuilder().setHeldIndex(index).build();
  }

  private void writeEntries(OutputBuffer output) {
    byte[] data = entries.toSpan().data();
    int offset = 0;
    for (Insertion insertion : insertions) {
      output.appendBytes(data, offset, insertion.offset() - offset);
      versions.writeVersion(insertion.version(), output);
      offset = insertion.offset();
    }
    output.appendBytes(data, offset, entries.getLength() - offset);
  }

  /** For a length-delimited field with a tag of one byte. */
  private static int measureField(int valueBytes) {
    return 1 + CodedOutputStream.computeUInt32SizeNoTag(valueBytes) + valueBytes;
  }
}
