package com.cireda.ledger.engine.event;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.Messages;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.model.ActionBatch;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.model.PackageRecord;
import com.cireda.ledger.model.Verdict;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link MemberEvent} in the form that syncs write, which has a third of the message's bytes:
 *
 * <pre>
 * 0  systemTime  deviceId  packageNumber + 1  visits  hasState  [state]  [verdicts  actions]
 * </pre>
 *
 * Numbers are varints, and a length precedes each span. No message starts with a zero byte, so a
 * row of {@code Table.EVENTS} may have either form. The part before the verdicts is the member's
 * head.
 *
 * @param packageNumber within its sync, or {@link #NO_PACKAGE}
 * @param visits the serialized {@link PackageRecord} without its id
 * @param state null for a member id that is not enrolled
 * @param tail the verdicts and the actions; empty in a head
 */
public record FlatEvent(
    long systemTime,
    ByteSpan deviceId,
    int packageNumber,
    ByteSpan visits,
    @Nullable FlatState state,
    ByteSpan tail) {
  public static final int NO_PACKAGE = -1;

  /** Reads a row of either form. A message loses its actions, but not its verdicts. */
  public static FlatEvent of(byte[] row) {
    if (!isFlat(row)) {
      return of(Messages.parse(MemberEvent.parser(), row));
    }
    var input = new WireReader(new ByteSpan(row, 1, row.length));
    long systemTime = input.readVarint();
    ByteSpan deviceId = input.readBytes();
    return new FlatEvent(
        systemTime,
        deviceId,
        (int) input.readVarint() - 1,
        input.readBytes(),
        input.readVarint() == 0 ? null : FlatState.readFrom(input, deviceId, systemTime),
        new ByteSpan(row, input.getOffset(), row.length));
  }

  public static FlatEvent of(MemberEvent event) {
    PackageRecord issued = event.getIssuedPackage();
    var tail = new WireWriter(0);
    writeTail(event.getVerdictsList(), ByteSpan.EMPTY, tail);
    return new FlatEvent(
        event.getSystemTime(),
        ByteSpan.ofText(event.getDeviceId()),
        PackageIds.parseNumber(issued.getPackageId()),
        encodeVisits(issued),
        event.hasState() ? FlatState.of(event.getState()) : null,
        tail.toSpan());
  }

  /** Reads a whole row of either form. */
  public static MemberEvent parseMessage(byte[] row) {
    return isFlat(row) ? of(row).toMessage() : Messages.parse(MemberEvent.parser(), row);
  }

  /** As {@link #parseMessage}, but may omit the state and the package. */
  public static MemberEvent parseActions(byte[] row) {
    if (!isFlat(row)) {
      return parseMessage(row);
    }
    FlatEvent event = of(row);
    return new FlatEvent(
            event.systemTime, event.deviceId, NO_PACKAGE, ByteSpan.EMPTY, null, event.tail)
        .toMessage();
  }

  public static @Nullable MemberEvent parseFirst(List<Row> rows) {
    return rows.isEmpty() ? null : parseMessage(rows.getFirst().value());
  }

  public static Iterable<MemberEvent> parseRows(Iterable<Row> rows) {
    return Iterables.transform(rows, row -> parseMessage(row.value()));
  }

  static ByteSpan encodeVisits(PackageRecord issued) {
    return ByteSpan.of(issued.toBuilder().clearPackageId().build().toByteArray());
  }

  /** Counts the bytes of the parts of a head that can be large. */
  public int countHeadBytes() {
    return visits.getLength() + (state == null ? 0 : state.otherFields().getLength());
  }

  public boolean hasVerdicts() {
    return tail.getLength() > 0;
  }

  public boolean hasPackage() {
    return packageNumber != NO_PACKAGE;
  }

  /** Returns this event's state as that of the renewed package {@code packageId}. */
  public FlatEvent withPackage(String packageId, String holderId, ByteSpan packageVisits) {
    return new FlatEvent(
        PackageIds.parseSystemTime(packageId),
        ByteSpan.ofText(holderId),
        PackageIds.parseNumber(packageId),
        packageVisits,
        state,
        ByteSpan.EMPTY);
  }

  public PackageRecord parsePackage() {
    return visits.parseMessage(PackageRecord.parser()).toBuilder()
        .setPackageId(PackageIds.format(systemTime, packageNumber))
        .build();
  }

  /** Returns one verdict per citation. */
  public List<Verdict> listVerdicts() {
    var verdicts = new ArrayList<Verdict>(4);
    var input = new WireReader(tail.getLength() == 0 ? tail : new WireReader(tail).readBytes());
    while (!input.isAtEnd()) {
      ByteSpan verdict = input.readBytes();
      verdicts.add(
          verdict.getLength() == 0
              ? Verdict.getDefaultInstance()
              : verdict.parseMessage(Verdict.parser()));
    }
    return verdicts;
  }

  public void writeHead(WireWriter output) {
    output.appendVarint(0);
    output.appendVarint(systemTime);
    output.appendDelimited(deviceId);
    output.appendVarint(packageNumber + 1L);
    output.appendDelimited(visits);
    output.appendVarint(state == null ? 0 : 1);
    if (state != null) {
      state.writeTo(output, deviceId, systemTime);
    }
  }

  public ByteSpan encodeHead() {
    var output = new WireWriter(256);
    writeHead(output);
    return output.toSpan();
  }

  public static void writeTail(List<Verdict> verdicts, ByteSpan packedActions, WireWriter output) {
    if (verdicts.isEmpty()) {
      return;
    }
    int start = output.beginDelimited();
    for (Verdict verdict : verdicts) {
      boolean isApplied = verdict.getReasonValue() == Verdict.Reason.APPLIED_VALUE;
      output.appendDelimited(isApplied ? ByteSpan.EMPTY : ByteSpan.of(verdict.toByteArray()));
    }
    output.endField(start);
    output.appendDelimited(packedActions);
  }

  MemberEvent toMessage() {
    var event =
        MemberEvent.newBuilder().setSystemTime(systemTime).setDeviceId(deviceId.decodeText());
    if (state != null) {
      event.setState(state.toMessage());
    }
    if (hasPackage()) {
      event.setIssuedPackage(parsePackage());
    }
    if (hasVerdicts()) {
      var input = new WireReader(tail);
      var _ = input.readBytes();
      event
          .addAllVerdicts(listVerdicts())
          .setActions(ActionBatch.newBuilder().setPacked(input.readBytes().toByteString()));
    }
    return event.build();
  }

  /** {@code Heads} keeps its pending mark, 1, in the first byte. */
  private static boolean isFlat(byte[] row) {
    return row.length > 0 && row[0] >> 1 == 0;
  }
}
