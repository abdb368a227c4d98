package com.cireda.ledger.feeds.fhir;

import static com.cireda.ledger.feeds.fhir.ResourceFacts.findTime;
import static com.cireda.ledger.feeds.fhir.ResourceFacts.getEnd;

import com.cireda.ledger.feeds.Course;
import com.cireda.ledger.feeds.DoseUnits;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.hl7.fhir.r4.model.Dosage;
import org.hl7.fhir.r4.model.Quantity;
import org.hl7.fhir.r4.model.Range;
import org.hl7.fhir.r4.model.Timing;
import org.hl7.fhir.r4.model.Type;
import org.jspecify.annotations.Nullable;

/** Reads how long a medication is taken. */
final class Dosages {
  private Dosages() {}

  /** Dosages with one sequence number are concurrent. */
  static Course readCourse(List<Dosage> dosages) {
    var steps = new ArrayList<Course.Step>();
    int previousSequence = 0;
    for (Dosage dosage : sortSteps(dosages)) {
      Type bounds = dosage.getTiming().getRepeat().getBounds();
      Quantity duration =
          switch (bounds) {
            case Quantity quantity -> quantity;
            case Range range -> range.getHigh();
            case null, default -> new Quantity();
          };
      int sequence = getSequence(dosage);
      steps.add(
          new Course.Step(
              findTime(bounds),
              findTime(getEnd(bounds)),
              readDuration(duration, "bounds[x]"),
              sequence == 0 ? findTime(bounds) == null : sequence != previousSequence));
      previousSequence = sequence;
    }
    return new Course(steps, null);
  }

  static List<Dosage> sortSteps(List<Dosage> dosages) {
    return dosages.stream().sorted(Comparator.comparingInt(Dosages::getSequence)).toList();
  }

  static @Nullable Duration readDuration(Quantity duration, String field) {
    return duration.getValue() == null
        ? null
        : Course.parseDuration(
            duration.getValue(),
            Objects.toString(duration.getCode(), Objects.toString(duration.getUnit(), "d")),
            field);
  }

  static @Nullable Integer readDaysSupply(Quantity supply) {
    Duration duration = readDuration(supply, "daysSupply");
    return duration == null ? null : Course.roundUpToDays(duration);
  }

  /** Returns the days for which {@code amount} lasts, if {@code dosages} are one fixed schedule. */
  static Optional<Integer> findDaysSupply(Quantity amount, List<Dosage> dosages) {
    if (dosages.size() != 1 || dosages.getFirst().getDoseAndRate().size() != 1) {
      return Optional.empty();
    }
    Dosage dosage = dosages.getFirst();
    Timing.TimingRepeatComponent repeat = dosage.getTiming().getRepeat();
    int frequency = Objects.requireNonNullElse(repeat.getFrequencyElement().getValue(), 1);
    if (!(dosage.getDoseAndRateFirstRep().getDose() instanceof Quantity dose)
        || !Stream.of(amount.getValue(), dose.getValue(), repeat.getPeriod())
            .allMatch(number -> number != null && number.signum() > 0)
        || !DoseUnits.isDispensedUnit(listUnits(dose), listUnits(amount))
        || (dosage.hasAsNeeded() && !"false".equals(dosage.getAsNeeded().primitiveValue()))
        || repeat.getPeriodUnit() == null
        || repeat.hasFrequencyMax()
        || repeat.hasPeriodMax()
        || repeat.hasDayOfWeek()
        || repeat.hasCount()
        || frequency < Math.max(1, repeat.getWhen().size() + repeat.getTimeOfDay().size())) {
      return Optional.empty();
    }
    BigDecimal periodCount =
        amount
            .getValue()
            .multiply(repeat.getPeriod())
            .divide(dose.getValue().multiply(BigDecimal.valueOf(frequency)), MathContext.DECIMAL64);
    return Optional.ofNullable(
            Course.parseDuration(
                periodCount, repeat.getPeriodUnit().toCode(), "quantity at the dosage's rate"))
        .map(Course::roundUpToDays)
        .filter(Course::coversDefaultSupply);
  }

  private static Set<String> listUnits(Quantity quantity) {
    return DoseUnits.normalizeUnits(
        Objects.toString(quantity.getCode(), ""), Objects.toString(quantity.getUnit(), ""));
  }

  private static int getSequence(Dosage dosage) {
    return Objects.requireNonNullElse(dosage.getSequenceElement().getValue(), 0);
  }
}
