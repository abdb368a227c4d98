package com.cireda.ledger.server.gateway.sync;

import com.cireda.ledger.engine.event.VersionId;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.engine.summary.EncodedChart;
import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.server.gateway.json.OutputBuffer;
import com.cireda.ledger.server.gateway.signing.SigningKey;
import com.cireda.ledger.service.advice.RenderedVersions;
import com.cireda.ledger.service.sync.ContentTag;
import com.cireda.ledger.service.view.PackageView;
import com.cireda.ledger.service.view.RecommendationView;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Digests and signs the packages of one reply. Their versions are copied only to its output. */
final class BundleWriter implements RenderedVersions {
  /**
   * A manifest's digests precede its packages, and a lost connection wastes those that are unused.
   */
  private static final int INCREMENTAL_MANIFEST_PACKAGE_COUNT = 32;

  /** A cached version, whose bytes belong at {@code offset} of its entry's {@code fields}. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Insertion(int offset, byte[] version) {}

  /**
   * An element of a bundle's entries. With its insertions and then {@code chart}, it has {@code
   * byteCount} bytes.
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Entry(
      ByteSpan fields, List<Insertion> insertions, ByteSpan chart, int byteCount, byte[] digest) {}

  private final CompactVersions versions;
  private final Map<VersionId, byte[]> foundVersions = HashMap.newHashMap(96);
  private final Map<Long, Integer> heldIndexes = new HashMap<>();
  private final MessageDigest digest = CompactFormat.createDigest();

  BundleWriter(CompactVersions versions, List<Long> heldDigests) {
    this.versions = versions;
    for (int index = 0; index < heldDigests.size(); index++) {
      heldIndexes.put(heldDigests.get(index), index);
    }
  }

  @Override
  public boolean isChartHeld(byte[] chartDigest) {
    return findHeld(chartDigest) != null;
  }

  @Override
  public void removeRendered(List<VersionId> ids) {
    versions.findEntries(ids, foundVersions);
    ids.removeIf(foundVersions::containsKey);
  }

  /** Writes the bundle field of a {@link Wire.SyncReply}. */
  void writeBundle(List<PackageView> packages, SigningKey key, OutputBuffer output) {
    var encoder = new PackageEncoder(_ -> true);
    var entries = new ArrayList<Entry>(packages.size());
    for (PackageView view : packages) {
      entries.add(createEntry(encoder.encodePackage(view), view, findChart(view), 0));
    }
    ByteSpan manifest =
        encoder.encodeManifest(packages.getFirst(), Lists.transform(entries, Entry::digest));
    writeField(
        Wire.SyncReply.BUNDLE_FIELD_NUMBER,
        signManifest(manifest.toByteString(), key),
        entries,
        output);
  }

  /**
   * Writes the packages of a {@link Wire.IncrementalReply}.
   *
   * @param heldTimes returns when the device's package of a member was issued, or zero
   */
  void writePackages(
      List<PackageView> packages,
      SigningKey key,
      ToLongFunction<String> heldTimes,
      OutputBuffer output) {
    for (List<PackageView> group : Lists.partition(packages, INCREMENTAL_MANIFEST_PACKAGE_COUNT)) {
      PackageEncoder encoder = PackageEncoder.createAbridging(group);
      var entries = new ArrayList<Entry>(group.size());
      for (PackageView view : group) {
        EncodedChart chart = findChart(view);
        ByteString tag =
            Wire.Package.newBuilder()
                .setContentTag(computeContentTag(view, chart))
                .build()
                .toByteString();
        ByteSpan payload =
            ByteSpan.of(encoder.encodePackage(view).toByteString().concat(tag).toByteArray());
        entries.add(
            createEntry(
                payload, view, chart, heldTimes.applyAsLong(view.advice().member().getMemberId())));
      }
      ByteSpan manifest =
          encoder.encodeManifest(group.getFirst(), Lists.transform(entries, Entry::digest));
      Wire.PackageBundle signed = signManifest(manifest.toByteString(), key);
      for (Entry entry : entries) {
        writeField(Wire.IncrementalReply.PACKAGES_FIELD_NUMBER, signed, List.of(entry), output);
        signed = Wire.PackageBundle.getDefaultInstance();
      }
    }
  }

  /** A package that lacks its requested chart expires at once. */
  private static long computeContentTag(PackageView view, @Nullable EncodedChart chart) {
    long expiresAt =
        chart != null ? chart.expiresAt() : view.issued().getHasChart() ? 0 : Long.MAX_VALUE;
    return ContentTag.encodeTag(view.inputsDigest(), view.getSystemTime(), expiresAt);
  }

  static Wire.PackageBundle signManifest(ByteString manifest, SigningKey key) {
    return Wire.PackageBundle.newBuilder()
        .setManifest(manifest)
        .setKeyId(key.getKeyId())
        .setSignature(UnsafeByteOperations.unsafeWrap(key.signManifest(manifest)))
        .build();
  }

  private static @Nullable EncodedChart findChart(PackageView view) {
    return view.chart() == null ? null : view.chart().chart();
  }

  private Entry createEntry(
      ByteSpan payload, PackageView view, @Nullable EncodedChart chart, long heldTime) {
    digest.update(payload.data(), payload.start(), payload.getLength());
    digest.update(digest.digest());
    var fields = new WireWriter(payload.getLength() + 64);
    fields.putBytes(Wire.PackageBundle.Entry.PAYLOAD_FIELD_NUMBER, payload);
    var insertions = new ArrayList<Insertion>(view.advice().recommendations().size());
    int insertedBytes = 0;
    for (RecommendationView recommendation : view.advice().recommendations()) {
      byte[] found = foundVersions.get(recommendation.id());
      byte[] version = found != null ? found : versions.addEntry(recommendation.version());
      digest.update(version, 0, CompactFormat.DIGEST_BYTES);
      // A version that stands now has stood since it was made, so every later package has it.
      Wire.Content held =
          heldTime != 0 && CompactVersions.getSystemTime(version) <= heldTime
              ? Wire.Content.newBuilder().setUnchanged(true).build()
              : findHeld(version);
      if (held != null) {
        putContent(held, fields);
      } else {
        int byteCount = versions.measureVersion(version);
        fields.putHeader(Wire.PackageBundle.Entry.VERSIONS_FIELD_NUMBER, measureField(byteCount));
        fields.putHeader(Wire.Content.PLAIN_FIELD_NUMBER, byteCount);
        insertions.add(new Insertion(fields.getLength(), version));
        insertedBytes += byteCount;
      }
    }
    ByteSpan chartBytes = ByteSpan.EMPTY;
    if (chart != null) {
      digest.update(chart.digest());
      Wire.Content held = findHeld(chart.digest());
      if (held != null) {
        putContent(held, fields);
      } else {
        fields.putHeader(
            Wire.PackageBundle.Entry.VERSIONS_FIELD_NUMBER,
            measureField(chart.content().getLength()));
        fields.putHeader(Wire.Content.PLAIN_FIELD_NUMBER, chart.content().getLength());
        chartBytes = chart.content();
      }
    }
    return new Entry(
        fields.toSpan(),
        insertions,
        chartBytes,
        fields.getLength() + insertedBytes + chartBytes.getLength(),
        digest.digest());
  }

  private static void putContent(Wire.Content content, WireWriter fields) {
    fields.putBytes(
        Wire.PackageBundle.Entry.VERSIONS_FIELD_NUMBER, ByteSpan.of(content.toByteArray()));
  }

  private Wire.@Nullable Content findHeld(byte[] version) {
    Integer index =
        heldIndexes.isEmpty() ? null : heldIndexes.get(CompactFormat.truncateDigest(version));
    return index == null ? null : Wire.Content.newBuilder().setHeldIndex(index).build();
  }

  /** Writes {@code signed} with {@code entries} added. */
  private void writeField(
      int fieldNumber, Wire.PackageBundle signed, List<Entry> entries, OutputBuffer output) {
    int byteCount = signed.getSerializedSize();
    for (Entry entry : entries) {
      byteCount += measureField(entry.byteCount());
    }
    writeHeader(fieldNumber, byteCount, output);
    output.writeBytes(signed.toByteArray());
    for (Entry entry : entries) {
      writeHeader(Wire.PackageBundle.ENTRIES_FIELD_NUMBER, entry.byteCount(), output);
      byte[] data = entry.fields().data();
      int offset = 0;
      for (Insertion insertion : entry.insertions()) {
        output.appendBytes(data, offset, insertion.offset() - offset);
        versions.writeVersion(insertion.version(), output);
        offset = insertion.offset();
      }
      output.appendBytes(data, offset, entry.fields().getLength() - offset);
      output.appendBytes(entry.chart().data(), entry.chart().start(), entry.chart().getLength());
    }
  }

  private static void writeHeader(int fieldNumber, int valueBytes, OutputBuffer output) {
    var header = new WireWriter(32);
    header.putHeader(fieldNumber, valueBytes);
    output.appendBytes(header.toSpan().data(), 0, header.getLength());
  }

  /** For a length-delimited field with a tag of one byte. */
  private static int measureField(int valueBytes) {
    return 1 + CodedOutputStream.computeUInt32SizeNoTag(valueBytes) + valueBytes;
  }
}
