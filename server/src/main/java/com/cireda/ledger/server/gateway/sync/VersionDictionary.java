package com.cireda.ledger.server.gateway.sync;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.protocol.CompactFormat;
import com.cireda.ledger.protocol.Wire;
import com.google.protobuf.MessageLite;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.zip.Deflater;

/**
 * The preset DEFLATE dictionary of a gateway's versions. It only grows, so it decodes everything
 * that an earlier prefix encoded. Every device receives it, so it takes only the rules' texts and
 * the sources' ids, and nothing from a fact. Thread-safe.
 */
final class VersionDictionary {
  private static final int MAX_BYTES = 8 * 1024;
  private static final String INITIAL_TEXT =
      "http://terminology.hl7.org/CodeSystem/v3-ActCode"
          + "http://www.ama-assn.org/go/cpt"
          + "http://hl7.org/fhir/sid/icd-10-cm"
          + "http://hl7.org/fhir/sid/ndc"
          + "http://snomed.info/sct"
          + "http://loinc.org"
          + "http://www.nlm.nih.gov/research/umls/rxnorm"
          + "mL/min/{1.73_m2} MG Oral Tablet in Serum or Plasma";

  @SuppressWarnings("ArrayRecordComponent") // Snapshots are never compared.
  record Snapshot(byte[] bytes, byte[] digest, Wire.Content content) {}

  // Creating a Deflater costs more than compressing a version. At most one per thread is in use.
  private static final Queue<Deflater> IDLE_DEFLATERS = new ConcurrentLinkedQueue<>();

  private final Set<String> addedTexts = ConcurrentHashMap.newKeySet();
  private volatile Snapshot snapshot = createSnapshot(INITIAL_TEXT.getBytes(UTF_8));

  Snapshot getSnapshot() {
    return snapshot;
  }

  /** {@code plain} is the serialized {@code version}. */
  Wire.Content compressVersion(Wire.Version version, byte[] plain) {
    for (String sourceId : version.getWatermarks().getSourceIdsList()) {
      if (isAddable(sourceId)) {
        appendField(Wire.PinnedWatermarks.newBuilder().addSourceIds(sourceId).build());
      }
    }
    if (isAddable(version.getSummary())) {
      appendField(
          Wire.Version.newBuilder()
              .setRuleVersion(version.getRuleVersion())
              .setSeverity(version.getSeverity())
              .setSummary(version.getSummary())
              .build());
    }
    return deflateBytes(plain, snapshot.bytes());
  }

  private boolean isAddable(String text) {
    return !addedTexts.contains(text)
        && snapshot.bytes().length < MAX_BYTES
        && addedTexts.add(text);
  }

  private synchronized void appendField(MessageLite field) {
    snapshot =
        createSnapshot(unsafeWrap(snapshot.bytes()).concat(field.toByteString()).toByteArray());
  }

  private static Snapshot createSnapshot(byte[] bytes) {
    return new Snapshot(
        bytes, CompactFormat.createDigest().digest(bytes), deflateBytes(bytes, new byte[0]));
  }

  private static Wire.Content deflateBytes(byte[] plain, byte[] dictionary) {
    Deflater deflater =
        Objects.requireNonNullElseGet(
            IDLE_DEFLATERS.poll(), () -> new Deflater(Integer.getInteger("level", 6), true));
    deflater.setDictionary(dictionary);
    deflater.setInput(plain);
    deflater.finish();
    // Above zlib's deflateBound, so one call finishes.
    byte[] output = new byte[plain.length + plain.length / 4 + 64];
    int length = deflater.deflate(output);
    deflater.reset();
    IDLE_DEFLATERS.add(deflater);
    return Wire.Content.newBuilder()
        .setDeflated(unsafeWrap(output, 0, length))
        .setDictionaryLength(dictionary.length)
        .build();
  }
}
