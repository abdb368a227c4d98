package com.cireda.ledger.engine.event;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.model.Action;
import org.jspecify.annotations.Nullable;

/**
 * Writes or reads the citations of one batch, each relative to the one before: flags, the package
 * unless it repeats, the rule, the version, and each present time as a difference. An id that is
 * not in the ledger's own form is kept as text.
 */
final class CitationCodec {
  private static final int HAS_PACKAGE = 1;
  private static final int HAS_DEFER_UNTIL = 2;
  private static final int HAS_RECOMMENDATION_TEXT = 4;
  private static final int KIND_SHIFT = 3;

  private @Nullable String packageId;
  private long packageTime;
  private int packageNumber;
  private String recommendationText = "";
  private long occurredAt;

  void writeCitation(String memberId, FlatAction last, int kind, WireWriter output) {
    boolean hasPackage = !last.packageId().equals(packageId);
    String ruleId = Recommendations.parseRuleId(memberId, last.recommendationId());
    output.appendVarint(
        (kind << KIND_SHIFT)
            | (hasPackage ? HAS_PACKAGE : 0)
            | (last.hasDeferUntil() ? HAS_DEFER_UNTIL : 0)
            | (ruleId.isEmpty() ? HAS_RECOMMENDATION_TEXT : 0));
    if (hasPackage) {
      writePackage(last.packageId(), output);
    }
    if (ruleId.isEmpty()) {
      output.appendDelimited(ByteSpan.ofText(last.recommendationId()));
    } else {
      RuleIds.writeId(ruleId, output);
    }
    output.appendVarint(Integer.toUnsignedLong(last.version()));
    writeOccurredAt(last.occurredAt(), output);
    if (last.hasDeferUntil()) {
      output.appendSignedVarint(last.deferUntil() - occurredAt);
    }
  }

  FlatCitation readCitation(WireReader input) {
    int flags = (int) input.readVarint();
    if ((flags & HAS_PACKAGE) != 0) {
      packageNumber = (int) (input.readVarint() - 1);
      packageId = packageNumber < 0 ? input.readBytes().decodeText() : null;
      packageTime = packageNumber < 0 ? 0 : input.readVarint();
    }
    boolean hasText = (flags & HAS_RECOMMENDATION_TEXT) != 0;
    recommendationText = hasText ? input.readBytes().decodeText() : "";
    String ruleId = hasText ? "" : RuleIds.readId(input);
    int version = (int) input.readVarint();
    long time = readOccurredAt(input);
    long deferUntil =
        (flags & HAS_DEFER_UNTIL) == 0 ? FlatDecision.NO_TIME : time + input.readSignedVarint();
    return new FlatCitation(
        packageTime, packageNumber, ruleId, version, flags >>> KIND_SHIFT, deferUntil, time);
  }

  /** Returns an action with the ids and the version of the next citation, as they were sent. */
  Action readCitedIds(String memberId, WireReader input) {
    FlatCitation citation = readCitation(input);
    if (packageId == null) {
      packageId = PackageIds.format(packageTime, packageNumber);
    }
    return Action.newBuilder()
        .setPackageId(packageId)
        .setRecommendationId(
            citation.ruleId().isEmpty()
                ? recommendationText
                : Recommendations.formatId(memberId, citation.ruleId()))
        .setRecommendationVersion(citation.version())
        .build();
  }

  void writeOccurredAt(long time, WireWriter output) {
    output.appendSignedVarint(time - occurredAt);
    occurredAt = time;
  }

  long readOccurredAt(WireReader input) {
    occurredAt += input.readSignedVarint();
    return occurredAt;
  }

  private void writePackage(String id, WireWriter output) {
    packageId = id;
    int number = PackageIds.parseNumber(id);
    output.appendVarint(number + 1L);
    if (number < 0) {
      output.appendDelimited(ByteSpan.ofText(id));
    } else {
      output.appendVarint(PackageIds.parseSystemTime(id));
    }
  }
}
