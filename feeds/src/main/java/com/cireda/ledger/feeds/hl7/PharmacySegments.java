package com.cireda.ledger.feeds.hl7;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.Coding;
import com.cireda.ledger.feeds.Course;
import com.cireda.ledger.feeds.Directions;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Qualifiers;
import com.cireda.ledger.feeds.ResultValue;
import com.cireda.ledger.feeds.Times;
import com.google.common.collect.Comparators;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Translates medication orders and fills. */
final class PharmacySegments {
  private static final Set<String> ORDER_MESSAGE_TYPES = Set.of("RDE", "OMP", "ORM");

  private static final Set<String> CHANGE_CODES = Set.of("XO", "XX", "XR");

  /** The details of an order for a test, a diet or a supply. */
  private static final Set<String> OTHER_ORDER_SEGMENTS = Set.of("OBR", "ODS", "ODT", "RQD", "RQ1");

  private PharmacySegments() {}

  /** An ORM may order anything. Its ORC alone can only end an order, which may be a drug's. */
  static boolean isDrugOrder(String messageType, List<Hl7Segment> following) {
    return ORDER_MESSAGE_TYPES.contains(messageType)
        && !(messageType.equals("ORM")
            && listGroup(following).stream()
                .anyMatch(segment -> OTHER_ORDER_SEGMENTS.contains(segment.name())));
  }

  /**
   * The order's control code and status are in ORC, and its drug in the RXE or RXO that follows.
   */
  static void translateOrder(Hl7Segment order, List<Hl7Segment> following, MessageContext context) {
    Hl7Segment encoded = findInGroup(following, "RXE");
    Hl7Segment requested = findInGroup(following, "RXO");
    OrderControl control = OrderControl.readControl(order);
    if (control == OrderControl.UNCHANGED) {
      context.translation.addUnsupported("ORC with control code " + order.getCode(1));
      return;
    }
    int idField = order.getText(2).isEmpty() ? 3 : 2;
    String orderId = MessageContext.getFirstNonEmpty(order.getText(idField), encoded.getText(15));
    if (orderId.isEmpty()) {
      throw new InvalidRecordException("ORC-2, ORC-3 and RXE-15 (order number) are blank");
    }
    String recordId = "RXE/" + orderId;
    Observation.Namespace namespace = context.getNamespace(order.getNamespace(idField));
    // Some senders repeat the order's first ORC-9 in each change, so the message's time decides.
    String revisedAt = context.getRecordedTime();
    boolean isOriginal = control == OrderControl.NEW || control == OrderControl.SUCCESSOR;
    var instance =
        Observation.Instance.of(isOriginal ? "original" : "update", "", order.getText(3));
    String effectiveAt =
        order
            .findTime(15)
            .or(() -> order.findTime(9).map(time -> context.translation.requirePast(time, "ORC-9")))
            .orElse(revisedAt);
    boolean ended = control == OrderControl.STOPPED || control == OrderControl.COMPLETED;
    boolean approvesRefill = order.getCode(1).equals("AF") && control == OrderControl.ACTIVE;
    boolean hasDrug = encoded.segment() != null || requested.segment() != null;
    Hl7Segment drug = encoded.segment() == null && hasDrug ? requested : encoded;
    int drugField = drug.name().equals("RXO") ? 1 : 2;
    long revision = context.getEventRevision();
    String action;
    Observation.Builder fact;
    Refills refills =
        control == OrderControl.STOPPED || control == OrderControl.CANCELLED
            ? Refills.readRefillsOrNone(listGroup(following))
            // Without a start, the fills count from the completion, which the dispensed ones
            // precede.
            : control == OrderControl.COMPLETED && findReadableStart(order, following).isEmpty()
                ? Refills.readUndispensed(listGroup(following))
                : Refills.readRefills(listGroup(following));
    int refillCount = refills.count();
    Integer supplyDays = null;
    if (control == OrderControl.STOPPED) {
      supplyDays = 0;
    } else if (control == OrderControl.COMPLETED || refillCount > 0) {
      supplyDays = (int) Course.DEFAULT_SUPPLY.multipliedBy(refillCount + 1L).toDays();
    }
    if (control == OrderControl.CANCELLED) {
      action = "cancel";
      fact = Observation.builder(context.getPatientId(), recordId, revision).status("retracted");
      if (!(drug.getText(drugField) + drug.getText(drugField, 2)).isEmpty()) {
        Coding coding = drug.getCoding(drugField);
        fact.code(coding.system(), coding.code());
      }
      findReadableStart(order, following).ifPresent(fact::validFrom);
    } else if (ended && !hasDrug) {
      action = "end";
      fact =
          Observation.builder(context.getPatientId(), recordId, revision)
              .status("retracted")
              .inherits("content")
              .validTo(
                  control == OrderControl.STOPPED
                      ? effectiveAt
                      : Course.addSupply(effectiveAt, null));
    } else {
      action =
          switch (control) {
            case NEW -> "start";
            case STOPPED, COMPLETED -> "end";
            default ->
                approvesRefill ? "reopen" : OrderControl.isMention(order) ? "mention" : "change";
          };
      fact =
          startFact(
              "medicationOrder",
              drug.getCoding(drugField),
              listComponents(listGroup(following)),
              recordId,
              revision,
              context);
      addRoute(fact, following, context);
      fact.directions(OrderDirections.formatDirections(order, drug, listGroup(following)))
          .details(SegmentDetails.formatDrug(Stream.empty(), listGroup(following)))
          .prescriber(Directions.joinName(Stream.of(order.getText(12, 3), order.getText(12, 2))));
      boolean isIndefinite = Timings.isIndefinite(listGroup(following));
      if (isIndefinite && control == OrderControl.ACTIVE && changesEnd(order, following)) {
        context.translation.addError(
            "the change states an end, but the pharmacy's timing is INDEF, so the order is loaded without an end; if it ends, send it without INDEF");
      }
      boolean statesEnd =
          setPeriod(
              fact,
              Timings.readCourses(order, listGroup(following)).stream()
                  .map(course -> refills.unlimited() ? course.removeDurations() : course)
                  .map(course ->
                      (isIndefinite && course.findEnd(effectiveAt).isPresent())
                          ? course.removeDurations().removeEnds()
                          : course)
                  .toList(),
              refillCount,
              control,
              approvesRefill,
              effectiveAt,
              context);
      supplyDays = ended && statesEnd ? null : supplyDays;
    }
    if (control == OrderControl.STOPPED) {
      fact.qualifier(Qualifiers.STOPPED);
    }
    // An ending has only the time that it takes effect at. It may repeat either of an earlier row.
    String transactionTime =
        ended
            ? MessageContext.getFirstNonEmpty(order.getText(15), order.getText(9))
            : (order.getText(9) + " " + order.getText(15)).strip();
    context.addEvent(
        fact.namespace(namespace).instance(instance),
        new Observation.Event(
            "order",
            action,
            null,
            null,
            null,
            transactionTime.isEmpty() ? null : transactionTime,
            supplyDays));
  }

  /** Whether {@code order} is a change in which the prescriber's timing has an end date. */
  private static boolean changesEnd(Hl7Segment order, List<Hl7Segment> following) {
    List<Hl7Segment> requested =
        listGroup(following).stream().takeWhile(segment -> !segment.name().equals("RXE")).toList();
    return CHANGE_CODES.contains(order.getCode(1))
        && Timings.readCourses(order, requested).stream().anyMatch(Course::hasStatedEnd);
  }

  /** An unreadable timing names no course, and does not prevent the cancellation. */
  private static Optional<String> findReadableStart(Hl7Segment order, List<Hl7Segment> following) {
    try {
      return findStart(Timings.readCourses(order, listGroup(following)));
    } catch (InvalidRecordException _) {
      return Optional.empty();
    }
  }

  private static Optional<String> findStart(List<Course> courses) {
    return courses.stream().flatMap(course -> course.findStart().stream()).findFirst();
  }

  /** Returns whether the end is that of the order's timings. */
  private static boolean setPeriod(
      Observation.Builder fact,
      List<Course> courses,
      int refillCount,
      OrderControl control,
      boolean approvesRefill,
      String effectiveAt,
      MessageContext context) {
    Optional<String> statedStart = findStart(courses);
    String start = statedStart.orElse(effectiveAt);
    // A change may repeat the order's first ORC-9.
    String durationStart =
        statedStart.isEmpty()
                && control == OrderControl.ACTIVE
                && context.toSecond(start) < context.toSecond(context.getRecordedTime())
            ? context.getRecordedTime()
            : start;
    String end =
        courses.stream()
            .limit(1)
            .flatMap(course -> course.findEnd(durationStart, refillCount).stream())
            .findFirst()
            .or(() ->
                courses.stream()
                    .skip(1)
                    .filter(_ -> courses.getFirst().steps().size() == 1)
                    .flatMap(course -> course.findEnd(durationStart, refillCount).stream())
                    .findFirst())
            .orElse(null);
    String statedEnd = end;
    if (control == OrderControl.STOPPED
        && (end == null || context.toSecond(effectiveAt) < context.toSecond(end))) {
      end = context.toSecond(effectiveAt) < context.toSecond(start) ? start : effectiveAt;
    } else if (control == OrderControl.COMPLETED && end == null) {
      end =
          Course.addSupply(
              context.toSecond(effectiveAt) < context.toSecond(start) ? start : effectiveAt,
              Course.DEFAULT_SUPPLY.multipliedBy(refillCount + 1L));
    }
    // The timing of a change that starts with it, or later, is that of the new dose.
    long changedAt =
        Math.min(context.toSecond(effectiveAt), context.toSecond(context.getRecordedTime()));
    boolean startsWithChange =
        control != OrderControl.NEW
            && context.toSecond(start) > changedAt - TimeUnit.DAYS.toSeconds(1);
    if (approvesRefill && end != null && statedStart.isPresent() && !startsWithChange) {
      end = extendByRefills(courses.getFirst(), start, end, refillCount, context);
    }
    courses.stream()
        .limit(1)
        .forEach(course -> course.listGapQualifiers(durationStart).forEach(fact::qualifier));
    fact.validFrom(start)
        .validTo(end)
        .inherits(statedStart.isEmpty() || startsWithChange ? "start" : null);
    return statedEnd != null && statedEnd.equals(end);
  }

  /**
   * Returns the end of an order whose refill approval repeats the first timing. The approved fills
   * follow the approval and the first fill. A stated end that has not passed may be a new one,
   * which only the order's other rows show.
   */
  private static String extendByRefills(
      Course course, String start, String end, int refillCount, MessageContext context) {
    Instant approvedAt = Times.toInstant(context.getRecordedTime(), course.zone());
    Instant orderEnd = Times.toEndInstant(end, course.zone());
    boolean hasStatedEnd = course.hasStatedEnd() || course.findEnd(start).isEmpty();
    if (hasStatedEnd && orderEnd.isAfter(approvedAt)) {
      return end;
    }
    Instant firstEnd = Times.toEndInstant(course.findEnd(start).orElse(end), course.zone());
    Duration supply =
        hasStatedEnd
            ? Course.DEFAULT_SUPPLY
            : Duration.between(Times.toEndInstant(start, course.zone()), firstEnd);
    Instant refillEnd =
        Comparators.max(approvedAt, firstEnd).plus(supply.multipliedBy(Math.max(1, refillCount)));
    return refillEnd.isAfter(orderEnd) ? refillEnd.toString() : end;
  }

  /** Refuses a drug segment that no order or fill reads. */
  static void checkPosition(Hl7Segment segment, String messageType, MessageContext context) {
    if (!messageType.equals("RDS")
        && !(ORDER_MESSAGE_TYPES.contains(messageType) && context.hasSegment("ORC"))) {
      throw new InvalidRecordException(
          segment.name()
              + " is read only in an RDS message or after the ORC of an RDE, OMP or ORM message");
    }
    if (!messageType.equals("RDS")
        && !segment.name().equals("RXC")
        && context.listOrderSegments().stream()
            .filter(other -> other.name().equals(segment.name()))
            .skip(1)
            .findAny()
            .isPresent()) {
      throw new InvalidRecordException(
          "the order has a second " + segment.name() + "; each drug needs its own ORC");
    }
  }

  /** Returns the last run of RXC segments, since the pharmacy's replace the prescriber's. */
  private static List<Hl7Segment> listComponents(List<Hl7Segment> segments) {
    return segments.reversed().stream()
        .dropWhile(segment -> !segment.name().equals("RXC"))
        .takeWhile(segment -> !Set.of("RXO", "RXE", "RXD").contains(segment.name()))
        .filter(segment -> segment.name().equals("RXC"))
        .toList()
        .reversed();
  }

  private static Observation.Builder startFact(
      String type,
      Coding drug,
      List<Hl7Segment> components,
      String recordId,
      long revision,
      MessageContext context) {
    Optional<Coding> mixture =
        drug.addIngredients(components.stream().map(component -> component.getCoding(2)).toList());
    Observation.Builder fact =
        mixture.orElse(drug).startObservation(type, context.getPatientId(), recordId, revision);
    return mixture.isPresent() ? fact.qualifier(Qualifiers.MIXTURE) : fact;
  }

  static void translateDispense(
      Hl7Segment dispense, List<Hl7Segment> following, MessageContext context) {
    Hl7Segment order = context.getSegment("ORC");
    Coding drug = dispense.getCoding(2);
    String filledAt =
        dispense
            .findTime(3)
            .orElseThrow(() -> new InvalidRecordException("RXD-3 (dispense time) is blank"));
    // Refills may repeat RXD-1, and one prescription number may cover several drugs.
    String prefix =
        "RXD/" + dispense.requireText(7, "prescription number") + "/" + dispense.getText(1) + "/";
    String recordId =
        prefix
            + drug.code()
            + "/"
            + dispense.getText(3).substring(0, Math.min(8, dispense.getText(3).length()));
    String revisedAt = context.findPastTime(order, 9).orElseGet(context::getRecordedTime);
    boolean isTimeRepeated = !order.getText(9).isEmpty();
    OrderControl control = OrderControl.readControl(order);
    Observation.Namespace namespace =
        context.getNamespace(
            MessageContext.getFirstNonEmpty(
                dispense.getNamespace(7), dispense.getCode(30), order.getNamespace(3)));
    if (control == OrderControl.CANCELLED) {
      long revision = context.toRevision(0, revisedAt, 2);
      context.addFact(
          Observation.builder(context.getPatientId(), recordId, revision)
              .status("retracted")
              .namespace(namespace)
              .relation(Observation.Relation.of("change", prefix))
              .clock(context.createClock(order, 9)),
          revision,
          isTimeRepeated);
      return;
    }
    if (Set.of("DF", "UF").contains(order.getCode(1))) {
      throw new InvalidRecordException(
          "ORC-1 '" + order.getCode(1) + "' refuses a refill, but RXD reports a fill");
    }
    if (ResultValue.parse(dispense.getText(4)).value() instanceof BigDecimal amount
        && amount.signum() <= 0) {
      throw new InvalidRecordException(
          "RXD-4 (amount) is "
              + amount
              + ", which may reverse all or part of a fill; send a reversal with ORC-1 CA");
    }
    int rank = CHANGE_CODES.contains(order.getCode(1)) ? 1 : 0;
    long revision = context.toRevision(0, revisedAt, rank);
    List<Hl7Segment> ordered =
        context.listOrderSegments().stream()
            .takeWhile(segment -> !segment.name().equals("RXD"))
            .toList();
    List<Hl7Segment> components = listInGroup(following, "RXC");
    Observation.Builder fact =
        startFact(
                "medicationDispense",
                drug,
                components.isEmpty() ? listComponents(ordered) : components,
                recordId,
                revision,
                context)
            .namespace(namespace)
            .relation(Observation.Relation.of(rank == 0 ? "sibling" : "change", prefix))
            .validFrom(filledAt)
            .directions(formatFillDirections(dispense, order, ordered))
            .details(
                SegmentDetails.formatDrug(
                    Stream.concat(dispense.streamCodedTexts(9), dispense.streamCodedTexts(15)),
                    Stream.concat(ordered.stream(), listGroup(following).stream()).toList()))
            .daysSupply(findDaysSupply(dispense, filledAt, order, ordered));
    addRoute(fact, following, context);
    context.addFact(fact.clock(context.createClock(order, 9)), revision, isTimeRepeated);
  }

  /** The RXE or RXO may be for another strength than that of {@code dispense}. */
  private static @Nullable String formatFillDirections(
      Hl7Segment dispense, Hl7Segment order, List<Hl7Segment> ordered) {
    Hl7Segment encoded = findLast(ordered, "RXE");
    Hl7Segment requested = findLast(ordered, "RXO");
    boolean isEncoded = encoded.segment() != null || requested.segment() == null;
    Hl7Segment orderedDrug = isEncoded ? encoded : requested;
    DrugProduct product = DrugProduct.readProduct(orderedDrug);
    String directions = OrderDirections.formatDirections(order, orderedDrug, ordered);
    return directions == null || !product.differsFrom(DrugProduct.readProduct(dispense))
        ? directions
        : Directions.joinSteps(Stream.of(product.formatOrderedAs(), directions));
  }

  private static void addRoute(
      Observation.Builder fact, List<Hl7Segment> following, MessageContext context) {
    List<Hl7Segment> routes = listInGroup(following, "RXR");
    if (routes.isEmpty()) {
      routes = List.of(context.getSegment("RXR"));
    }
    boolean topical =
        routes.stream()
            .allMatch(route ->
                IntStream.of(1, 2, 4, 5)
                    .anyMatch(component -> Qualifiers.isTopicalRoute(route.getText(1, component))));
    if (topical) {
      fact.qualifier(Qualifiers.TOPICAL);
    }
  }

  private static List<Hl7Segment> listGroup(List<Hl7Segment> following) {
    return following.stream()
        .takeWhile(segment -> !Set.of("PID", "ORC", "RXD").contains(segment.name()))
        .toList();
  }

  private static List<Hl7Segment> listInGroup(List<Hl7Segment> following, String name) {
    return listGroup(following).stream().filter(segment -> segment.name().equals(name)).toList();
  }

  /** Returns the group's last segment of that name, or an empty one. */
  private static Hl7Segment findInGroup(List<Hl7Segment> following, String name) {
    return findLast(listGroup(following), name);
  }

  private static Hl7Segment findLast(List<Hl7Segment> segments, String name) {
    return segments.reversed().stream()
        .filter(segment -> segment.name().equals(name))
        .findFirst()
        .orElseGet(() -> new Hl7Segment(name, null, null));
  }

  /**
   * RXD has no days' supply: it is the amount over the daily dose, else the order's duration, else
   * the amount over the order's daily dose.
   */
  private static @Nullable Integer findDaysSupply(
      Hl7Segment dispense, String filledAt, Hl7Segment order, List<Hl7Segment> ordered) {
    // The end of an order with refills is that of its last fill.
    boolean hasRefills =
        DailyDoses.parseQuantity(dispense.getText(8)) > 0
            || Refills.readRefillsOrNone(ordered).hasAny();
    Hl7Segment encoded = findLast(ordered, "RXE");
    return DailyDoses.findDaysSupply(dispense, dispense, 12)
        .or(() ->
            Timings.readCourses(order, ordered).stream()
                .flatMap(course ->
                    course
                        .removeEnds()
                        .findDaysSupply(filledAt)
                        .or(() -> hasRefills ? Optional.empty() : course.findDaysSupply(filledAt))
                        .stream())
                .findFirst())
        .or(() ->
            DailyDoses.findDaysSupply(dispense, encoded, 19)
                .filter(Course::coversDefaultSupply)
                .filter(_ ->
                    !DrugProduct.readProduct(encoded)
                        .differsFrom(DrugProduct.readProduct(dispense))))
        .orElse(null);
  }
}
