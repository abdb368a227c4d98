package com.cireda.ledger.engine.summary;

import static com.google.common.base.Preconditions.checkState;

import com.cireda.ledger.engine.freshness.Environment;
import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.model.Fact;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/** The facts of one member that a clinician needs at a visit, as {@code encoder} wrote them. */
public record ChartSummary(
    Map<ChartSection, Section> sections, Validity validity, ItemEncoder encoder) {
  /**
   * Writes a fact in a representation of the reply, so that a chart's update encodes only new
   * facts.
   */
  @FunctionalInterface
  public interface ItemEncoder {
    ItemEncoder PLAIN = Fact::toByteArray;

    byte[] encodeItem(Fact fact);
  }

  /** From {@code asOf} until before {@code validUntil}, the same facts give the same sections. */
  public record Validity(long asOf, long validUntil, long rulesActivatedAt, int engineVersion) {
    public static final int BYTES = 3 * Long.BYTES + Integer.BYTES;

    public static Validity read(ByteBuffer input) {
      return new Validity(input.getLong(), input.getLong(), input.getLong(), input.getInt());
    }

    public ByteBuffer write(ByteBuffer output) {
      return output
          .putLong(asOf)
          .putLong(validUntil)
          .putLong(rulesActivatedAt)
          .putInt(engineVersion);
    }

    /** Whether it holds at {@code systemTime}, given that no fact follows {@code changedAt}. */
    public boolean holdsAt(long systemTime, Environment environment, long changedAt) {
      return changedAt <= asOf
          && asOf <= systemTime
          && systemTime < validUntil
          && rulesActivatedAt == environment.rulesActivatedAt()
          && engineVersion == environment.engineVersion();
    }
  }

  /**
   * A bounded list, in which the items of a group are adjacent and newest first.
   *
   * @param isIncomplete whether a quarantined record may belong to it
   */
  public record Section(List<Item> items, int omittedCount, boolean isIncomplete) {}

  /**
   * An encoded fact, with long texts shortened.
   *
   * @param group shared within a section by the facts about one drug, allergy, condition or test
   */
  public record Item(ByteSpan content, int group, boolean isDisputed) {}

  public int countBytes() {
    int byteCount = 0;
    for (Section section : sections.values()) {
      for (Item item : section.items()) {
        byteCount += item.content().getLength();
      }
    }
    return byteCount;
  }

  /** Unless {@code target} is its encoder, that must be {@link ItemEncoder#PLAIN}. */
  public ChartSummary encodeItems(ItemEncoder target) {
    if (target.equals(encoder)) {
      return this;
    }
    checkState(encoder.equals(ItemEncoder.PLAIN), "the items are already encoded");
    return new ChartSummary(
        ImmutableMap.copyOf(
            Maps.transformValues(
                sections,
                section ->
                    new Section(
                        section.items().stream().map(item -> encodeItem(item, target)).toList(),
                        section.omittedCount(),
                        section.isIncomplete()))),
        validity,
        target);
  }

  private static Item encodeItem(Item plain, ItemEncoder target) {
    byte[] content = target.encodeItem(plain.content().parseMessage(Fact.parser()));
    return new Item(ByteSpan.of(content), plain.group(), plain.isDisputed());
  }
}
