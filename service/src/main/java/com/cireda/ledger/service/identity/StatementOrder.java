package com.cireda.ledger.service.identity;

import com.cireda.ledger.engine.patient.DemographicField;
import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.engine.patient.PatientStatement.Purpose;
import com.cireda.ledger.engine.patient.PatientStatement.VitalStatus;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.SourcePatient;
import com.cireda.ledger.service.transaction.SourceZones;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Makes a statement comparable with its patient's update times, across versions and time zones. */
record StatementOrder(SourceZones zones, SourcePatient.Builder known, PatientStatement sent) {
  /**
   * Converts the times of {@code known} to the present zone, and returns the statement to apply.
   */
  PatientStatement alignStatement() {
    convertUpdateTimes();
    Demographics stated = sent.demographics();
    Demographics current = known.getCurrent();
    boolean repeatsDeath =
        stated.hasDeceasedAt()
            && current.hasDeceasedAt()
            && zones.mayHaveSameLocalTime(stated.getDeceasedAt(), current.getDeceasedAt());
    return new PatientStatement(
        sent.identifiers(),
        sent.purpose(),
        repeatsDeath ? stated.toBuilder().setDeceasedAt(current.getDeceasedAt()).build() : stated,
        sent.vitalStatus(),
        hasLowerVersion() ? OptionalLong.of(0) : sent.statedAt(),
        sent.strongIds(),
        false,
        0,
        "",
        false,
        sent.removedIdTypes(),
        sent.aliases());
  }

  /**
   * Finds a change that is outdated by its local time, but is the latest if the sender's clock was
   * set back.
   */
  Optional<String> findOrderError() {
    long time = sent.statedAt().orElse(Long.MAX_VALUE);
    boolean isAmbiguous =
        known.getOrder().hasUnconvertedTime()
            && known.getOrder().getUnconvertedTime() <= time
            && time < findLatestTime();
    return isAmbiguous && isChange()
        ? Optional.of(
            "the source's time zone has changed, so an earlier statement may be the later one")
        : Optional.empty();
  }

  /** Call after the statement was applied. */
  void recordStatement() {
    if ((sent.purpose() == Purpose.UPDATE || sent.vitalStatus() != VitalStatus.UNCHANGED)
        && !hasLowerVersion()
        && sent.statedAt().orElse(Long.MAX_VALUE) >= findLatestTime()) {
      SourcePatient.Order.Builder order =
          known.getOrderBuilder().setVersion(sent.version()).setDated(sent.statedAt().isPresent());
      if (sent.statedAt().isPresent()) {
        order
            .clearUnconvertedTime()
            .setTimeZone(sent.isLocalTime() ? zones.getPresentZone().getId() : "");
      }
    }
  }

  /** An earlier release's statement is taken to have had a local time if this one has. */
  private void convertUpdateTimes() {
    if (findLatestTime() == 0
        || (known.hasOrder() ? known.getOrder().getTimeZone().isEmpty() : !sent.isLocalTime())) {
      return;
    }
    ZoneId zone =
        known.hasOrder() ? ZoneId.of(known.getOrder().getTimeZone()) : zones.findZoneAtUpgrade();
    if (zone.equals(zones.getPresentZone())) {
      return;
    }
    known
        .getOrderBuilder()
        .setUnconvertedTime(findLatestTime())
        .setTimeZone(zones.getPresentZone().getId());
    // The times 0 and 1 stand for no statement and an undated one.
    UnaryOperator<Long> convertTime =
        time -> time <= 1 ? time : SourceZones.convertTime(time, zone, zones.getPresentZone());
    List<Long> fieldTimes = known.getFieldUpdatedAtList().stream().map(convertTime).toList();
    known
        .setUpdatedAt(convertTime.apply(known.getUpdatedAt()))
        .clearFutureReceivedAt()
        .clearFieldUpdatedAt()
        .addAllFieldUpdatedAt(fieldTimes);
  }

  private boolean hasLowerVersion() {
    return sent.version() != 0
        && sent.version() < known.getOrder().getVersion()
        && !(sent.statedAt().isPresent() && known.getOrder().getDated());
  }

  /** Demographics that the patient has had before are taken for a repeat. */
  private boolean isChange() {
    Demographics stated = sent.demographics();
    return (sent.vitalStatus() != VitalStatus.UNCHANGED
            && sent.withdrawsDeath() == known.getCurrent().hasDeceasedAt())
        || (sent.purpose() == Purpose.UPDATE
            && Stream.of(DemographicField.values())
                .anyMatch(field ->
                    field.isStated(stated)
                        && known.getAcceptedList().stream()
                            .noneMatch(accepted -> field.hasEqualValues(stated, accepted))));
  }

  private long findLatestTime() {
    return known.getFieldUpdatedAtList().stream().reduce(known.getUpdatedAt(), Math::max);
  }
}
