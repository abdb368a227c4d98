package com.cireda.ledger.engine.event;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.ActionBatch;
import com.cireda.ledger.model.DecidedAction;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.model.MemberSync;
import com.cireda.ledger.model.PackageRecord;
import com.cireda.ledger.model.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link MemberSync}, with the components of {@link FlatEvent}.
 *
 * @param referredFindings actions on other members that await review and may concern this one
 * @param released the message, if it has the form of 0.1.0, whose event must be a message too
 */
@SuppressWarnings("ArrayRecordComponent")
public record FlatMemberSync(
    byte[] memberKey,
    int packageNumber,
    ByteSpan visits,
    List<FlatCitation> citations,
    ByteSpan packedActions,
    String offeredPackageId,
    List<Action> referredFindings,
    @Nullable MemberSync released) {
  public static FlatMemberSync of(ByteSpan serialized) {
    ByteSpan memberId = ByteSpan.EMPTY;
    ByteSpan packed = ByteSpan.EMPTY;
    String offeredPackageId = "";
    List<Action> referredFindings = List.of();
    for (var fields = new WireReader(serialized); fields.nextField(); ) {
      switch (fields.getFieldNumber()) {
        case MemberSync.MEMBER_ID_FIELD_NUMBER -> memberId = fields.getBytes();
        case MemberSync.PACKED_FIELD_NUMBER -> packed = fields.getBytes();
        case MemberSync.OFFERED_PACKAGE_ID_FIELD_NUMBER ->
            offeredPackageId = fields.getBytes().decodeText();
        case MemberSync.REFERRED_FINDINGS_FIELD_NUMBER -> {
          referredFindings = referredFindings.isEmpty() ? new ArrayList<>() : referredFindings;
          referredFindings.add(fields.getBytes().parseMessage(Action.parser()));
        }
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
        referredFindings,
        null);
  }

  public boolean hasFinding() {
    for (int index = 0; index < citations.size(); index++) {
      if (citations.get(index).isFinding()) {
        return true;
      }
    }
    return !referredFindings.isEmpty();
  }

  /** Lists the actions in sequence order. {@code verdicts} has one element per citation. */
  public List<DecidedAction> unpackActions(List<Verdict> verdicts) {
    return ActionBatches.unpackActions(
        Keys.decodeId(memberKey),
        MemberEvent.newBuilder()
            .addAllVerdicts(verdicts)
            .setActions(ActionBatch.newBuilder().setPacked(packedActions.toByteString())));
  }

  /** As {@link #unpackActions}, for the valid findings and retractions. */
  public List<DecidedAction> unpackFindings(List<Verdict> verdicts) {
    return packedActions.getLength() == 0
        ? List.of()
        : ActionBatches.unpackSelected(
            Keys.decodeId(memberKey),
            packedActions,
            verdicts::get,
            index -> citations.get(index).isFinding());
  }

  /** Returns the highest sequence of the own and referred findings, of which there must be one. */
  public long findLastFindingSequence() {
    return Stream.concat(
            referredFindings.stream(),
            unpackFindings(Collections.nCopies(citations.size(), Verdict.getDefaultInstance()))
                .stream()
                .map(DecidedAction::getAction))
        .mapToLong(Action::getSequence)
        .max()
        .orElseThrow();
  }

  /** Returns the row that stores {@code event}, which is flat. */
  public byte[] toStoredRow(byte[] event) {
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
        List.of(),
        sync);
  }
}
