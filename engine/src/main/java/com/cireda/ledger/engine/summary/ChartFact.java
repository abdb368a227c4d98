package com.cireda.ledger.engine.summary;

import com.cireda.ledger.engine.storage.ByteSpan;
import com.cireda.ledger.engine.storage.WireReader;
import com.cireda.ledger.engine.storage.WireWriter;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.protocol.Wire;
import com.cireda.ledger.protocol.Wire.Chart.Flag;

/**
 * A fact, split like the columns of a {@link Wire.Chart}. The last two components are zero unless
 * they are flagged.
 */
public record ChartFact(
    ByteSpan origin,
    ByteSpan subject,
    ByteSpan recordId,
    int flags,
    long systemTime,
    long validFromTime,
    long valueBits) {
  /** The most that {@link #write} adds to the three spans. */
  private static final int MAX_SCALAR_BYTES = 40;

  static ChartFact of(Fact fact) {
    Wire.Fact.Builder subject = WireFacts.encodeFact(fact);
    Wire.Fact.Builder origin =
        Wire.Fact.newBuilder()
            .setSourceId(subject.getSourceId())
            .setPatientId(subject.getPatientId())
            .setRevision(subject.getRevision());
    WireFacts.setIfPositive(subject.getTypeValue(), origin::setTypeValue);
    WireFacts.setIfNotEmpty(subject.getSystem(), origin::setSystem);
    int flags =
        (subject.hasValidFromTime() ? Flag.HAS_VALID_FROM_TIME_VALUE : 0)
            | (subject.hasValueNumber() ? Flag.HAS_VALUE_NUMBER_VALUE : 0);
    long validFromTime = subject.getValidFromTime();
    double value = subject.getValueNumber();
    subject.clearSourceId().clearPatientId().clearRevision().clearType().clearSystem();
    subject.clearRecordId().clearSystemTime().clearValidFromTime().clearValueNumber();
    return new ChartFact(
        ByteSpan.of(origin.build().toByteArray()),
        ByteSpan.of(subject.build().toByteArray()),
        ByteSpan.ofText(fact.getRecordId()),
        flags,
        fact.getSystemTime(),
        validFromTime,
        Double.doubleToRawLongBits(value));
  }

  static ChartFact read(WireReader input) {
    return new ChartFact(
        input.readBytes(),
        input.readBytes(),
        input.readBytes(),
        (int) input.readVarint(),
        input.readVarint(),
        input.readSignedVarint(),
        input.readFixed64());
  }

  void write(WireWriter output) {
    output.appendDelimited(origin);
    output.appendDelimited(subject);
    output.appendDelimited(recordId);
    output.appendVarint(flags);
    output.appendVarint(systemTime);
    output.appendSignedVarint(validFromTime);
    output.appendFixed64(valueBits);
  }

  int countBytes() {
    return origin.getLength() + subject.getLength() + recordId.getLength() + MAX_SCALAR_BYTES;
  }

  boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }

  /** Returns a fact with the same JSON as the argument of {@link #of}. */
  Fact decodeFact() {
    var shared = new WireWriter(countBytes());
    shared.appendBytes(origin);
    shared.appendBytes(subject);
    Fact.Builder fact =
        WireFacts.decodeFact(shared.toSpan().parseMessage(Wire.Fact.parser()))
            .setRecordId(recordId.decodeText())
            .setSystemTime(systemTime)
            .setValidFrom(validFromTime);
    if (hasFlag(Flag.HAS_VALUE_NUMBER_VALUE)) {
      fact.setValue(Double.longBitsToDouble(valueBits));
    }
    return fact.build();
  }
}
