package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.model.MemberEvent;
import com.cireda.ledger.core.model.MemberSync;
import com.cireda.ledger.core.model.PackageRecord;
import com.cireda.ledger.core.storage.ByteSpan;
import com.cireda.ledger.core.storage.Keys;
import com.cireda.ledger.core.storage.WireReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link MemberSync}, with the components of {@link FlatEvent}.
 *
 * @param released the message, if it has the form of 0.1.0, whose event must be a message too
 */
@SuppressWarnings("ArrayRecordComponent")
record FlatMemberSync(
    byte[] memberKey,
    int packageNumber,
    ByteSpan visits,
    List<FlatCitation> citations,
    ByteSpan packedActions,
    String offeredPackageId,
    @Nullable MemberSync released) {
  static FlatMemberSync of(ByteSpan serialized) {
    ByteSpan memberId = ByteSpan.EMPTY;
    ByteSpan packed = ByteSpan.EMPTY;
    String offeredPackageId = "";
    for (var fields = new WireReader(serialized); fields.nextField(); ) {
      switch (fields.getFieldNumber()) {
        case MemberSync.MEMBER_ID_FIELD_NUMBER -> memberId = fields.getBytes();
        case MemberSync.PACKED_FIELD_NUMBER -> packed = fields.getBytes();
        case MemberSync.OFFERED_PACKAGE_ID_FIELD_NUMBER ->
            offeredPackageId = fields.getBytes().decodeText();
        default -> {}
      }
    }
    byte[] memberKey = Keys.encode(memberId);
    var input = new WireReader(packed);
    if (input.isAtEnd()) {
      return convertMessage(memberKey, serialized.parseMessage(MemberSync.parser()));
    }
    int packageNumber = (int) input.readVarint() - 1;
    ByteSpan visits = input.readBytes();
    ByteSpan actions = input.readBytes();
    return new FlatMemberSync(
        memberKey,
        packageNumber,
        visits,
        ActionBatches.unpackCitations(actions),
        actions,
        offeredPackageId,
        null);
  }

  boolean hasFinding() {
    for (int index = 0; index < citations.size(); index++) {
      if (citations.get(index).isFinding()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the row that stores {@code event}, which is flat. */
  byte[] toStoredRow(byte[] event) {
    if (released == null) {
      return event;
    }
    MemberEvent.Builder message = FlatEvent.parseMessage(event).toBuilder();
    return (released.hasActions() ? message.setActions(released.getActions()) : message)
        .build()
        .toByteArray();
  }

  private static FlatMemberSync convertMessage(byte[] memberKey, MemberSync sync) {
    PackageRecord requested = sync.getRequestedPackage();
    return new FlatMemberSync(
        memberKey,
        sync.hasRequestedPackage()
            ? Integer.parseInt(requested.getPackageId())
            : FlatEvent.NO_PACKAGE,
        FlatEvent.encodeVisits(requested),
        sync.getActions().getCitationsList().stream()
            .map(citation -> FlatCitation.of(sync.getMemberId(), citation))
            .toList(),
        ByteSpan.EMPTY,
        "",
        sync);
  }
}
