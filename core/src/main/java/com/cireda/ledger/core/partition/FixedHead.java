package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.storage.ByteSpan;
import com.cireda.ledger.core.storage.WireWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The head of a {@link FlatEvent} in a fixed layout, which {@link Revalidation} changes in place: a
 * header, a slot per recommendation, and the texts. A reference is an offset, or zero if absent.
 */
final class FixedHead {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  // The header follows the pending mark.
  private static final int SYSTEM_TIME = 1;
  private static final int PACKAGE_NUMBER = 9;
  private static final int SLOT_COUNT = 13;
  private static final int IDENTITY_VERSION = 17;
  private static final int DEVICE = 21;
  private static final int VISITS = 25;
  private static final int OTHER_FIELDS = 29;
  private static final int HEADER_BYTES = 33;

  // A decision starts with its kind plus one.
  private static final int DECISION_DEVICE = 1;
  private static final int DECISION_VERSION = 5;
  private static final int DECISION_TIME = 9;
  private static final int DEFER_UNTIL = 17;
  private static final int OCCURRED_AT = 25;
  private static final int DECISION_BYTES = 33;

  // A slot starts with its rule's number, or the negated reference to its id.
  private static final int VERSION = 4;
  private static final int SEVERITY = 8;
  private static final int WITHDRAWAL = 9;
  private static final int PREVIOUS_DECISION = 13;
  private static final int DECISION = 17;
  private static final int OTHER_DECISION = DECISION + DECISION_BYTES;
  private static final int SLOT_BYTES = OTHER_DECISION + DECISION_BYTES;

  private byte[] data;
  private int length;

  FixedHead(byte[] data) {
    this.data = data;
    length = data.length;
  }

  FixedHead(FlatEvent event) {
    FlatState state = event.state();
    List<FlatRecommendation> items = state == null ? List.of() : state.recommendations();
    length = HEADER_BYTES + SLOT_BYTES * items.size();
    data = new byte[length + event.countHeadBytes() + 64];
    setPackage(event.systemTime(), event.packageNumber());
    putInt(SLOT_COUNT, items.size());
    putInt(DEVICE, appendSpan(event.deviceId()));
    putInt(VISITS, appendSpan(event.visits()));
    if (state != null) {
      putInt(IDENTITY_VERSION, state.getIdentityVersion());
      putInt(OTHER_FIELDS, appendSpan(state.otherFields()));
    }
    int slot = HEADER_BYTES;
    for (FlatRecommendation item : items) {
      int number = RuleIds.findNumber(item.ruleId());
      putInt(slot, number > 0 ? number : -appendSpan(ByteSpan.ofText(item.ruleId())));
      putInt(slot + VERSION, item.version());
      data[slot + SEVERITY] = (byte) item.severity();
      putInt(slot + WITHDRAWAL, item.withdrawal() == null ? 0 : appendSpan(item.withdrawal()));
      putDecision(slot + DECISION, item.decision());
      putDecision(slot + OTHER_DECISION, item.otherDecision());
      if (item.previousDecision() != null) {
        putInt(slot + PREVIOUS_DECISION, allocateBytes(DECISION_BYTES));
        putDecision(getInt(slot + PREVIOUS_DECISION), item.previousDecision());
      }
      slot += SLOT_BYTES;
    }
  }

  ByteSpan toSpan() {
    return new ByteSpan(data, 0, length);
  }

  long getSystemTime() {
    return getLong(SYSTEM_TIME);
  }

  int getPackageNumber() {
    return getInt(PACKAGE_NUMBER);
  }

  int getIdentityVersion() {
    return getInt(IDENTITY_VERSION);
  }

  boolean hasDevice(ByteSpan deviceId) {
    return equalsSpan(getInt(DEVICE), deviceId);
  }

  boolean hasVisits(ByteSpan visits) {
    return equalsSpan(getInt(VISITS), visits);
  }

  boolean hasState() {
    return getInt(OTHER_FIELDS) != 0;
  }

  ByteSpan getOtherFields() {
    return getSpan(getInt(OTHER_FIELDS));
  }

  void setPackage(long systemTime, int packageNumber) {
    data[0] = 0;
    LONGS.set(data, SYSTEM_TIME, systemTime);
    putInt(PACKAGE_NUMBER, packageNumber);
  }

  /** Returns a reference to the rule's slot. */
  int findSlot(String ruleId) {
    for (int slot = getSlotsEnd() - SLOT_BYTES; slot >= HEADER_BYTES; slot -= SLOT_BYTES) {
      if (getRuleId(slot).equals(ruleId)) {
        return slot;
      }
    }
    return 0;
  }

  int getVersion(int slot) {
    return getInt(slot + VERSION);
  }

  @Nullable ByteSpan getWithdrawal(int slot) {
    return getInt(slot + WITHDRAWAL) == 0 ? null : getSpan(getInt(slot + WITHDRAWAL));
  }

  /** Returns a reference to the slot's latest decision by a device other than this head's. */
  int findOtherDecision(int slot) {
    int decision = slot + (isOwn(slot + DECISION) ? OTHER_DECISION : DECISION);
    return data[decision] == 0 ? 0 : decision;
  }

  int findPreviousDecision(int slot) {
    return getInt(slot + PREVIOUS_DECISION);
  }

  boolean isOwn(int decision) {
    return data[decision] != 0 && getInt(decision + DECISION_DEVICE) == getInt(DEVICE);
  }

  long getDecisionTime(int decision) {
    return decision == 0 || data[decision] == 0 ? 0 : getLong(decision + DECISION_TIME);
  }

  /** Adds a decision of this head's device. */
  void addDecision(int slot, FlatDecision decision) {
    if (!isOwn(slot + DECISION)) {
      System.arraycopy(data, slot + DECISION, data, slot + OTHER_DECISION, DECISION_BYTES);
    }
    putDecision(slot + DECISION, decision);
  }

  /** Returns the system time of the member's latest applied action, or zero. */
  long findLastDecisionTime() {
    long lastTime = 0;
    for (int slot = HEADER_BYTES; slot < getSlotsEnd(); slot += SLOT_BYTES) {
      lastTime =
          Math.max(
              lastTime,
              Math.max(
                  getDecisionTime(slot + DECISION), getDecisionTime(findPreviousDecision(slot))));
    }
    return lastTime;
  }

  @Nullable FlatDecision getDecision(int decision) {
    return decision == 0 || data[decision] == 0
        ? null
        : new FlatDecision(
            data[decision] - 1,
            getSpan(getInt(decision + DECISION_DEVICE)),
            getLong(decision + DECISION_TIME),
            getInt(decision + DECISION_VERSION),
            getLong(decision + DEFER_UNTIL),
            getLong(decision + OCCURRED_AT));
  }

  FlatRecommendation getRecommendation(int slot) {
    return new FlatRecommendation(
        getRuleId(slot),
        getVersion(slot),
        data[slot + SEVERITY],
        getWithdrawal(slot),
        getDecision(slot + DECISION),
        getDecision(slot + OTHER_DECISION),
        getDecision(findPreviousDecision(slot)));
  }

  FlatEvent toEvent() {
    var items = new ArrayList<FlatRecommendation>(getInt(SLOT_COUNT));
    for (int slot = HEADER_BYTES; slot < getSlotsEnd(); slot += SLOT_BYTES) {
      items.add(getRecommendation(slot));
    }
    return new FlatEvent(
        getSystemTime(),
        getSpan(getInt(DEVICE)),
        getPackageNumber(),
        getSpan(getInt(VISITS)),
        hasState() ? new FlatState(items, getOtherFields()) : null,
        ByteSpan.EMPTY);
  }

  /** As {@link FlatEvent#writeHead}. */
  void writeHead(WireWriter output) {
    output.appendVarint(0);
    output.appendVarint(getSystemTime());
    output.appendDelimited(getSpan(getInt(DEVICE)));
    output.appendVarint(getPackageNumber() + 1L);
    output.appendDelimited(getSpan(getInt(VISITS)));
    output.appendVarint(hasState() ? 1 : 0);
    if (!hasState()) {
      return;
    }
    output.appendVarint(getInt(SLOT_COUNT));
    for (int slot = HEADER_BYTES; slot < getSlotsEnd(); slot += SLOT_BYTES) {
      output.appendVarint(Math.max(0, getInt(slot)));
      if (getInt(slot) < 0) {
        output.appendDelimited(getSpan(-getInt(slot)));
      }
      output.appendVarint(getVersion(slot));
      ByteSpan withdrawal = getWithdrawal(slot);
      output.appendVarint(
          (data[slot + SEVERITY] << FlatRecommendation.SEVERITY_SHIFT)
              | (withdrawal == null ? 0 : FlatRecommendation.HAS_WITHDRAWAL)
              | (data[slot + DECISION] == 0 ? 0 : FlatRecommendation.HAS_DECISION)
              | (data[slot + OTHER_DECISION] == 0 ? 0 : FlatRecommendation.HAS_OTHER_DECISION)
              | (findPreviousDecision(slot) == 0 ? 0 : FlatRecommendation.HAS_PREVIOUS_DECISION));
      if (withdrawal != null) {
        output.appendDelimited(withdrawal);
      }
      writeDecision(slot + DECISION, output);
      writeDecision(slot + OTHER_DECISION, output);
      writeDecision(findPreviousDecision(slot), output);
    }
    output.appendDelimited(getOtherFields());
  }

  private void writeDecision(int decision, WireWriter output) {
    if (decision == 0 || data[decision] == 0) {
      return;
    }
    long time = getLong(decision + DECISION_TIME);
    long deferUntil = getLong(decision + DEFER_UNTIL);
    long occurredAt = getLong(decision + OCCURRED_AT);
    output.appendVarint(
        ((data[decision] - 1) << FlatDecision.KIND_SHIFT)
            | (isOwn(decision) ? 0 : FlatDecision.HAS_DEVICE)
            | (deferUntil == FlatDecision.NO_TIME ? 0 : FlatDecision.HAS_DEFER_UNTIL)
            | (occurredAt == FlatDecision.NO_TIME ? 0 : FlatDecision.HAS_OCCURRED_AT));
    if (!isOwn(decision)) {
      output.appendDelimited(getSpan(getInt(decision + DECISION_DEVICE)));
    }
    output.appendVarint(getSystemTime() - time);
    output.appendVarint(getInt(decision + DECISION_VERSION));
    if (deferUntil != FlatDecision.NO_TIME) {
      output.appendSignedVarint(deferUntil - time);
    }
    if (occurredAt != FlatDecision.NO_TIME) {
      output.appendSignedVarint(occurredAt - time);
    }
  }

  private void putDecision(int offset, @Nullable FlatDecision decision) {
    if (decision != null) {
      putInt(
          offset + DECISION_DEVICE,
          hasDevice(decision.deviceId()) ? getInt(DEVICE) : appendSpan(decision.deviceId()));
      data[offset] = (byte) (decision.kind() + 1);
      putInt(offset + DECISION_VERSION, decision.version());
      LONGS.set(data, offset + DECISION_TIME, decision.systemTime());
      LONGS.set(data, offset + DEFER_UNTIL, decision.deferUntil());
      LONGS.set(data, offset + OCCURRED_AT, decision.occurredAt());
    }
  }

  private String getRuleId(int slot) {
    return getInt(slot) > 0 ? RuleIds.getId(getInt(slot)) : getSpan(-getInt(slot)).decodeText();
  }

  private int getSlotsEnd() {
    return HEADER_BYTES + SLOT_BYTES * getInt(SLOT_COUNT);
  }

  private ByteSpan getSpan(int reference) {
    return new ByteSpan(
        data, reference + Integer.BYTES, reference + Integer.BYTES + getInt(reference));
  }

  private boolean equalsSpan(int reference, ByteSpan other) {
    int start = reference + Integer.BYTES;
    return Arrays.equals(
        data, start, start + getInt(reference), other.data(), other.start(), other.end());
  }

  private int appendSpan(ByteSpan span) {
    int reference = allocateBytes(Integer.BYTES + span.getLength());
    putInt(reference, span.getLength());
    System.arraycopy(span.data(), span.start(), data, reference + Integer.BYTES, span.getLength());
    return reference;
  }

  private int allocateBytes(int byteCount) {
    length += byteCount;
    if (length > data.length) {
      data = Arrays.copyOf(data, 2 * length);
    }
    return length - byteCount;
  }

  private int getInt(int offset) {
    return (int) INTS.get(data, offset);
  }

  private long getLong(int offset) {
    return (long) LONGS.get(data, offset);
  }

  private void putInt(int offset, int value) {
    INTS.set(data, offset, value);
  }
}
