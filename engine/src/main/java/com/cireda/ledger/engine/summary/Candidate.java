package com.cireda.ledger.engine.summary;

import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.summary.Placement.Role;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.Fact;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A fact that its section may show. A stored one has only what the selection needs, and its
 * encoding.
 */
final class Candidate {
  /** The flags, four hashes, three times, the position, the day count and {@link #plainBytes}. */
  static final int STORED_BYTES = 1 + 7 * Long.BYTES + Integer.BYTES + 2 * Character.BYTES;

  private static final int ROLE_MASK = 3;
  private static final int FILL_FLAG = 4;
  private static final int DISPUTED_FLAG = 8;
  private static final int LATENT_FLAG = 16;
  private static final int AGES_OUT_FLAG = 32;
  private static final int MAX_TEXT_LENGTH = 500;
  private static final List<Role> ROLES = List.of(Role.values());

  /** Equal for the groups that differ only in their texts. */
  final long codeHash;

  final long groupHash;

  /** Within a group, only the newest candidates of a series are kept. */
  final long seriesHash;

  final long time;

  /** The first system time at which its role or series changes. */
  final long nextChange;

  /** See {@link Placement#contestedFrom}. */
  final long contestedFrom;

  private final int dayCount;

  /** This and then {@link #recordHash} order simultaneous facts, whatever their arrival. */
  final long position;

  final int recordHash;

  private int flags;

  /** The size that counts toward the section's limit. */
  private int plainBytes;

  /** Null once it is encoded. */
  private @Nullable Fact fact;

  private @Nullable ChartFact content;

  Candidate(
      Fact fact,
      Placement placement,
      long asOf,
      ChartLayout.GroupKey groupKey,
      long seriesHash,
      long position,
      int variantIndex,
      boolean isContradicted) {
    this.fact = fact;
    codeHash = groupKey.code();
    groupHash = groupKey.group();
    this.seriesHash = seriesHash;
    time = placement.time();
    nextChange = placement.findNextChange(asOf);
    contestedFrom = placement.contestedFrom();
    dayCount = placement.dayCount();
    this.position = position;
    recordHash = RecordFilter.hashRecord(fact) + variantIndex;
    flags =
        ROLES.indexOf(placement.role())
            | (fact.getType() == Fact.Type.MEDICATION_DISPENSE ? FILL_FLAG : 0)
            | (placement.isLatent(fact, asOf) ? LATENT_FLAG : 0)
            | (placement.agesOut(fact, asOf) ? AGES_OUT_FLAG : 0)
            | (isContradicted ? DISPUTED_FLAG : 0);
  }

  /** Reads what {@link #write} wrote. */
  Candidate(ByteBuffer input, ChartFact content) {
    this.content = content;
    flags = input.get();
    codeHash = input.getLong();
    groupHash = input.getLong();
    seriesHash = input.getLong();
    time = input.getLong();
    nextChange = input.getLong();
    contestedFrom = input.getLong();
    dayCount = input.getChar();
    position = input.getLong();
    recordHash = input.getInt();
    plainBytes = input.getChar();
  }

  /** Writes all but the content. */
  void write(ByteBuffer output) {
    output
        .put((byte) flags)
        .putLong(codeHash)
        .putLong(groupHash)
        .putLong(seriesHash)
        .putLong(time)
        .putLong(nextChange)
        .putLong(contestedFrom)
        .putChar((char) dayCount)
        .putLong(position)
        .putInt(recordHash)
        .putChar((char) plainBytes);
  }

  ChartFact getContent() {
    return Objects.requireNonNull(content);
  }

  ChartSummary.Item toItem(int group) {
    return new ChartSummary.Item(getContent(), group, (flags & DISPUTED_FLAG) != 0);
  }

  long getLastTime() {
    return Placement.getLastTime(time, dayCount);
  }

  Role getRole() {
    return ROLES.get(flags & ROLE_MASK);
  }

  boolean isFill() {
    return (flags & FILL_FLAG) != 0;
  }

  /** As {@link Placement#isLatent}. */
  boolean isLatent() {
    return (flags & LATENT_FLAG) != 0;
  }

  /** As {@link Placement#agesOut}. */
  boolean agesOut() {
    return (flags & AGES_OUT_FLAG) != 0;
  }

  int getPlainBytes() {
    return plainBytes;
  }

  /** Must precede {@link #getPlainBytes}, {@link #getContent} and {@link #write}. */
  void encodeFact(Set<RecordKey> disputedKeys, RuleBundle rules) {
    if (fact != null) {
      if (!disputedKeys.isEmpty() && disputedKeys.contains(RecordKey.of(fact))) {
        flags |= DISPUTED_FLAG;
      }
      Fact abridged = abridgeFact(fact, rules);
      // An order's comment is in each of its results, and must not displace any.
      Fact counted =
          abridged.getDetails().isEmpty() ? abridged : abridged.toBuilder().clearDetails().build();
      plainBytes = Math.min(counted.getSerializedSize(), Character.MAX_VALUE);
      content = ChartFact.of(abridged);
      fact = null;
    }
  }

  private static Fact abridgeFact(Fact fact, RuleBundle rules) {
    Fact.Builder abridged =
        fact.toBuilder()
            .setCodeName(rules.findCodeName(fact))
            .setDisplay(abridgeText(fact.getDisplay()))
            .setValueText(abridgeText(fact.getValueText()))
            .setDetails(abridgeText(fact.getDetails()));
    abridged
        .getOtherCodingsBuilderList()
        .forEach(coding -> coding.setDisplay(abridgeText(coding.getDisplay())));
    return abridged.build();
  }

  private static String abridgeText(String text) {
    return text.codePointCount(0, text.length()) <= MAX_TEXT_LENGTH
        ? text
        : text.substring(0, text.offsetByCodePoints(0, MAX_TEXT_LENGTH)) + "…";
  }
}
