package com.cireda.ledger.server.gateway.sync;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;

import com.cireda.ledger.engine.event.FlatAction;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.server.gateway.format.SyncJson;
import com.cireda.ledger.server.gateway.problem.Problem;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.view.HeldPackage;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Parses a {@link Wire.SyncRequest}. The generated parser would allocate every element and unknown
 * field of an oversized request before a limit could be checked.
 */
final class CompactRequestReader {
  private static final int MAX_HELD_DIGEST_COUNT = 100_000;
  private static final int MAX_INCREMENTAL_BYTES = 256 << 10;

  // A tag is the field number times FIELD plus the wire type, which is 0 for a varint.
  private static final int FIELD = 8;
  private static final int DELIMITED = WIRETYPE_LENGTH_DELIMITED;

  private final CodedInputStream input;
  private final List<SentAction.Citation> citations = new ArrayList<>();
  private final List<SentAction> actions = new ArrayList<>();
  private final List<HeldPackage> held = new ArrayList<>();
  private final List<HeldPackage> cited = new ArrayList<>();
  private final List<Long> heldDigests = new ArrayList<>();
  private final List<Long> contentTags = new ArrayList<>();
  private long lastContentTag;
  private Wire.@Nullable Incremental incremental;

  CompactRequestReader(byte[] body) {
    input = CodedInputStream.newInstance(body);
  }

  /** Valid after {@link #decodeRequest}. */
  List<Long> getHeldDigests() {
    return heldDigests;
  }

  /** Returns that of each held package, or zero. */
  List<Long> getContentTags() {
    return contentTags;
  }

  Wire.@Nullable Incremental getIncremental() {
    return incremental;
  }

  SyncService.Request decodeRequest() {
    try {
      return readRequest();
    } catch (IOException e) {
      throw Problem.INVALID_REQUEST.toException(
          "The body is not a valid SyncRequest: " + e.getMessage());
    }
  }

  private SyncService.Request readRequest() throws IOException {
    long firstSequence = 0;
    long lastVerdictTime = 0;
    String authorId = "";
    boolean includesPackages = true;
    boolean includesCharts = false;
    boolean followsClinician = false;
    OptionalLong noticesAfter = OptionalLong.empty();
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (tag) {
        case Wire.SyncRequest.FIRST_SEQUENCE_FIELD_NUMBER * FIELD ->
            firstSequence = input.readUInt64();
        case Wire.SyncRequest.CITATIONS_FIELD_NUMBER * FIELD + DELIMITED ->
            addElement(citations, readCitation(), "citations", SyncJson.MAX_ACTION_COUNT);
        case Wire.SyncRequest.ACTIONS_FIELD_NUMBER * FIELD + DELIMITED ->
            addElement(actions, readAction(), "actions", SyncJson.MAX_ACTION_COUNT);
        case Wire.SyncRequest.HELD_FIELD_NUMBER * FIELD + DELIMITED -> {
          addElement(held, readHeld(), "held", SyncJson.MAX_HELD_COUNT);
          contentTags.add(lastContentTag);
        }
        case Wire.SyncRequest.INCREMENTAL_FIELD_NUMBER * FIELD + DELIMITED -> readIncremental();
        case Wire.SyncRequest.CITED_FIELD_NUMBER * FIELD + DELIMITED ->
            addElement(cited, readHeld(), "cited", SyncJson.MAX_HELD_COUNT);
        case Wire.SyncRequest.CLINICIAN_NOTICES_FIELD_NUMBER * FIELD ->
            followsClinician = input.readBool();
        case Wire.SyncRequest.AUTHOR_ID_FIELD_NUMBER * FIELD + DELIMITED -> authorId = readText();
        case Wire.SyncRequest.CHART_FIELD_NUMBER * FIELD -> includesCharts = input.readBool();
        case Wire.SyncRequest.OMIT_PACKAGES_FIELD_NUMBER * FIELD ->
            includesPackages = !input.readBool();
        case Wire.SyncRequest.NOTICES_AFTER_FIELD_NUMBER * FIELD ->
            noticesAfter = OptionalLong.of(Math.max(0, input.readInt64()));
        case Wire.SyncRequest.LAST_VERDICT_TIME_FIELD_NUMBER * FIELD ->
            lastVerdictTime = input.readInt64();
        case Wire.SyncRequest.HELD_DIGESTS_FIELD_NUMBER * FIELD + WIRETYPE_FIXED64 ->
            readHeldDigest();
        case Wire.SyncRequest.HELD_DIGESTS_FIELD_NUMBER * FIELD + DELIMITED -> {
          int outerLimit = input.pushLimit(input.readRawVarint32());
          while (input.getBytesUntilLimit() > 0) {
            readHeldDigest();
          }
          input.popLimit(outerLimit);
        }
        default -> skipField(tag);
      }
    }
    SyncService.Request request =
        noticesAfter.isPresent()
            ? new SyncService.Request(
                joinActions(firstSequence), held, includesPackages, noticesAfter.getAsLong())
            : new SyncService.Request(joinActions(firstSequence), held, includesPackages);
    return request
        .withLastVerdictTime(lastVerdictTime)
        .withAuthor(authorId)
        .withCharts(includesCharts)
        .withInbox(new SyncService.Inbox(followsClinician, cited));
  }

  private void readIncremental() throws IOException {
    ByteString serialized = input.readBytes();
    if (incremental != null || serialized.size() > MAX_INCREMENTAL_BYTES) {
      throw new IOException(
          "incremental must occur once and have at most " + MAX_INCREMENTAL_BYTES + " bytes");
    }
    incremental = Wire.Incremental.parseFrom(serialized);
  }

  private void readHeldDigest() throws IOException {
    addElement(heldDigests, input.readFixed64(), "held_digests", MAX_HELD_DIGEST_COUNT);
  }

  /** A field may occur any number of times, and only its last value counts. */
  private SentAction.Citation readCitation() throws IOException {
    int version = 0;
    String memberId = null;
    String packageId = null;
    String recommendationId = null;
    int outerLimit = input.pushLimit(input.readRawVarint32());
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (tag) {
        case Wire.Citation.MEMBER_ID_FIELD_NUMBER * FIELD + DELIMITED -> memberId = readText();
        case Wire.Citation.PACKAGE_ID_FIELD_NUMBER * FIELD + DELIMITED -> packageId = readText();
        case Wire.Citation.RECOMMENDATION_ID_FIELD_NUMBER * FIELD + DELIMITED ->
            recommendationId = readText();
        case Wire.HeldPackage.CONTENT_TAG_FIELD_NUMBER * FIELD + WIRETYPE_FIXED64 ->
            lastContentTag = input.readFixed64();
        case Wire.Citation.RECOMMENDATION_VERSION_FIELD_NUMBER * FIELD ->
            version = input.readUInt32();
        default -> skipField(tag);
      }
    }
    input.popLimit(outerLimit);
    return SentAction.Citation.of(memberId, packageId, recommendationId, version);
  }

  private SentAction readAction() throws IOException {
    var action = new SentAction();
    int outerLimit = input.pushLimit(input.readRawVarint32());
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (tag) {
        case Wire.Action.CITATION_INDEX_FIELD_NUMBER * FIELD ->
            action.citationIndex = input.readUInt32();
        case Wire.Action.KIND_FIELD_NUMBER * FIELD -> action.kind = input.readEnum();
        case Wire.Action.OCCURRED_AT_FIELD_NUMBER * FIELD -> {
          action.hasOccurredAt = true;
          action.occurredAt = input.readSInt64();
        }
        case Wire.Action.OVERRIDE_REASON_FIELD_NUMBER * FIELD + DELIMITED ->
            action.overrideReason = readText();
        case Wire.Action.NOTE_FIELD_NUMBER * FIELD + DELIMITED -> action.note = readText();
        case Wire.Action.DEFER_UNTIL_FIELD_NUMBER * FIELD -> {
          action.hasDeferUntil = true;
          action.deferUntil = input.readSInt64();
        }
        case Wire.Action.OBSERVATION_FIELD_NUMBER * FIELD + DELIMITED ->
            action.observation = readText();
        case Wire.Action.WAS_CONFLICT_FIELD_NUMBER * FIELD -> action.wasConflict = input.readBool();
        default -> skipField(tag);
      }
    }
    input.popLimit(outerLimit);
    return action;
  }

  private HeldPackage readHeld() throws IOException {
    lastContentTag = 0;
    // A held package has the first two fields of a citation.
    SentAction.Citation citation = readCitation();
    if (citation.hasValidValues() && citation.memberId() != null && citation.packageId() != null) {
      return new HeldPackage(citation.memberId(), citation.packageId());
    }
    Action.Builder checked = citation.toBuilder();
    if (checked.getMemberId().isEmpty() || checked.getPackageId().isEmpty()) {
      throw new IOException("held[" + held.size() + "] needs a valid member_id and package_id");
    }
    return new HeldPackage(checked.getMemberId(), checked.getPackageId());
  }

  private List<Action> joinActions(long firstSequence) throws IOException {
    if (!actions.isEmpty() && (firstSequence < 1 || firstSequence - 1 + actions.size() < 1)) {
      throw new IOException(
          "the sequences from first_sequence must be from 1 to " + Long.MAX_VALUE);
    }
    var joined = new ArrayList<FlatAction>(actions.size());
    for (SentAction sent : actions) {
      boolean hasCitation = Integer.compareUnsigned(sent.citationIndex, citations.size()) < 0;
      joined.add(
          sent.toAction(
              firstSequence + joined.size(),
              hasCitation ? citations.get(sent.citationIndex) : null));
    }
    return FlatAction.asMessages(joined);
  }

  private String readText() throws IOException {
    return input.readStringRequireUtf8();
  }

  private void skipField(int tag) throws IOException {
    if (!input.skipField(tag)) {
      throw new IOException("a group ends that did not start");
    }
  }

  private static <T> void addElement(List<T> list, T element, String field, int maxCount) {
    if (list.size() == maxCount) {
      throw Problem.REQUEST_TOO_LARGE.toException(
          field + " must have at most " + maxCount + " elements");
    }
    list.add(element);
  }
}
