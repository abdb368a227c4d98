package com.cireda.ledger.core.partition;

import com.cireda.ledger.core.model.MemberEvent;
import com.cireda.ledger.core.model.PackageRecord;
import com.cireda.ledger.core.storage.ByteSpan;
import com.cireda.ledger.core.storage.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a serialized {@link MemberEvent} that precede its actions.
 *
 * @param state null for a member id that is not enrolled
 * @param packageId empty unless the event issued a package
 */
record FlatEvent(
    ByteSpan bytes,
    long systemTime,
    @Nullable FlatState state,
    ByteSpan deviceId,
    ByteSpan packageId) {
  static FlatEvent of(ByteSpan event) {
    long systemTime = 0;
    FlatState state = null;
    ByteSpan deviceId = ByteSpan.EMPTY;
    ByteSpan packageId = ByteSpan.EMPTY;
    int end = event.end();
    for (var fields = new WireReader(event); end == event.end() && fields.nextField(); ) {
      switch (fields.getFieldNumber()) {
        case MemberEvent.SYSTEM_TIME_FIELD_NUMBER -> systemTime = fields.getVarint();
        case MemberEvent.STATE_FIELD_NUMBER -> state = new FlatState(fields.getBytes());
        case MemberEvent.DEVICE_ID_FIELD_NUMBER -> deviceId = fields.getBytes();
        case MemberEvent.ISSUED_PACKAGE_FIELD_NUMBER ->
            packageId =
                WireReader.findBytes(fields.getBytes(), PackageRecord.PACKAGE_ID_FIELD_NUMBER);
        default -> end = fields.getFieldStart();
      }
    }
    return new FlatEvent(
        new ByteSpan(event.data(), event.start(), end), systemTime, state, deviceId, packageId);
  }

  boolean hasPackage() {
    return packageId.getLength() > 0;
  }

  boolean isIssue(ByteSpan citedPackageId, ByteSpan recipientId) {
    return hasPackage()
        && packageId.contentEquals(citedPackageId)
        && deviceId.contentEquals(recipientId);
  }
}
