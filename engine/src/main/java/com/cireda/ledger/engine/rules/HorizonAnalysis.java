package com.cireda.ledger.engine.rules;

import static com.cireda.ledger.engine.rules.TimeFilters.DAY_MICROS;

import com.cireda.ledger.model.Fact;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableExpr;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Derives how far back one clause reads each value set. It passes what an expression needs of a
 * list down to the list's sources. A function that it does not know needs all of its inputs, so a
 * set without a provable horizon stays whole (journal/rule-input-snapshots.md).
 */
final class HorizonAnalysis {
  /** Covers dates without a time, which the time filters extend by up to a day on each side. */
  private static final long DATE_MARGIN_MICROS = 4 * DAY_MICROS;

  private static final Horizon UNBOUNDED = new Horizon.Unbounded();
  private static final Demand ALL = new Demand(Set.of(Fact.Type.values()), UNBOUNDED);
  private static final Demand NONE = new Demand(Set.of(), UNBOUNDED);

  private static final Set<String> TIMELESS_SELECTORS = Set.of("results", "events", "ofType");

  /** Functions that return a subset of their receiver's facts. */
  private static final Set<String> FILTERS =
      Set.of("within", "withQualifier", "highest", "below", "atMost", "above", "atLeast", "except");

  /** The affirmed facts of a list on which a result may depend. */
  private record Demand(Set<Fact.Type> types, Horizon horizon) {}

  private record BindingDemand(String name, Demand demand) {}

  private final Map<String, ValueSet> valueSets = new HashMap<>();
  private final Map<String, CelExpr> bindings = new HashMap<>();
  private final Map<String, Long> constants = new HashMap<>();
  private final Set<BindingDemand> visitedBindings = new HashSet<>();
  private final Consumer<SetRead> onRead;

  HorizonAnalysis(Consumer<SetRead> onRead) {
    this.onRead = onRead;
  }

  void declareValueSet(String name, ValueSet valueSet) {
    valueSets.put(name, valueSet);
  }

  void declareBinding(String name, CelExpr expression) {
    bindings.put(name, expression);
    constants.put(name, foldConstant(expression));
  }

  /** Reports the reads of a condition or of a list of evidence. */
  void analyzeExpression(CelExpr expression) {
    passDemand(expression, ALL);
  }

  private void passDemand(CelExpr node, Demand demand) {
    CelExpr.CelCall call = node.callOrDefault();
    if (node.getKind() == CelExpr.ExprKind.Kind.IDENT) {
      passToName(node.ident().name(), demand);
    } else if (call.target().isPresent()) {
      passDemand(call.target().orElseThrow(), findReceiverDemand(call, demand));
      // An omitted fact is absent from all of its sets, so it need not be excluded.
      call.args().forEach(arg -> passDemand(arg, call.function().equals("excluding") ? NONE : ALL));
    } else if (call.function().equals("_?_:_")) {
      passDemand(call.args().getFirst(), ALL);
      call.args().subList(1, 3).forEach(branch -> passDemand(branch, demand));
    } else {
      CelNavigableExpr.fromExpr(node).children().forEach(child -> passDemand(child.expr(), ALL));
    }
  }

  private void passToName(String name, Demand demand) {
    ValueSet valueSet = valueSets.get(name);
    CelExpr bound = bindings.get(name);
    if (valueSet != null) {
      onRead.accept(new SetRead(valueSet.index(), demand.types(), demand.horizon()));
    } else if (bound != null && visitedBindings.add(new BindingDemand(name, demand))) {
      passDemand(bound, demand);
    }
  }

  private Demand findReceiverDemand(CelExpr.CelCall call, Demand demand) {
    return switch (call.function()) {
      case "sharingCode", "excluding", "withQualifier" -> demand;
      // Their facts never expire.
      case "negated", "negatedMedications" -> NONE;
      case "results", "events", "ofType" -> createSelectorDemand(call, demand.horizon());
      case "allergies" -> createSelectorDemand(call, UNBOUNDED);
      case "diagnoses" ->
          createSelectorDemand(call, new Horizon.Window(Selectors.CLAIM_DIAGNOSIS_MICROS));
      case "taking", "takingDaysAgo", "takingByAnyRoute" -> {
        long micros = sumDurations(call.args(), TimeUnit.DAYS);
        yield createSelectorDemand(call, micros < 0 ? UNBOUNDED : new Horizon.Supply(micros));
      }
      case "within", "overlapping", "lastEndedWithin" -> {
        long micros = sumDurations(call.args(), TimeUnit.DAYS);
        yield micros < 0 ? ALL : new Demand(ALL.types(), new Horizon.Window(micros));
      }
      case "latest" -> createAnchoredDemand(findSelection(call.target().orElseThrow()), 0);
      case "hoursBefore" ->
          createAnchoredDemand(
              findAnchor(call.args().getFirst()),
              sumDurations(call.args().subList(1, 2), TimeUnit.HOURS));
      default -> ALL;
    };
  }

  private static Demand createSelectorDemand(CelExpr.CelCall call, Horizon horizon) {
    return new Demand(
        Set.copyOf(Selectors.listSelectedTypes(call.function(), getTypeName(call))), horizon);
  }

  private static Demand createAnchoredDemand(Horizon.@Nullable Selection anchor, long micros) {
    return anchor == null || micros < 0
        ? ALL
        : new Demand(ALL.types(), new Horizon.BeforeLatest(anchor, micros + DATE_MARGIN_MICROS));
  }

  /** Returns the selection whose latest facts include all of {@code node}'s, or null. */
  private Horizon.@Nullable Selection findAnchor(CelExpr node) {
    CelExpr.CelCall call = resolveBinding(node).callOrDefault();
    if (call.function().equals("latest")) {
      return findSelection(call.target().orElseThrow());
    }
    return FILTERS.contains(call.function()) ? findAnchor(call.target().orElseThrow()) : null;
  }

  private Horizon.@Nullable Selection findSelection(CelExpr node) {
    CelExpr.CelCall call = resolveBinding(node).callOrDefault();
    ValueSet valueSet =
        TIMELESS_SELECTORS.contains(call.function())
            ? valueSets.get(resolveBinding(call.target().orElseThrow()).identOrDefault().name())
            : null;
    return valueSet == null
        ? null
        : new Horizon.Selection(valueSet, call.function(), getTypeName(call));
  }

  private CelExpr resolveBinding(CelExpr node) {
    CelExpr bound = bindings.get(node.identOrDefault().name());
    return bound == null ? node : resolveBinding(bound);
  }

  private static String getTypeName(CelExpr.CelCall call) {
    return call.function().equals("ofType") ? call.args().getFirst().constant().stringValue() : "";
  }

  /** Returns microseconds, or -1 unless all of {@code nodes} are constants. */
  private long sumDurations(List<CelExpr> nodes, TimeUnit unit) {
    List<Long> values = nodes.stream().map(this::foldConstant).toList();
    return values.contains(-1L) ? -1 : values.stream().mapToLong(unit::toMicros).sum();
  }

  /** Returns -1 unless {@code node} is a sum or product of literals that may be a duration. */
  private long foldConstant(CelExpr node) {
    CelExpr.CelCall call = node.callOrDefault();
    long value = constants.getOrDefault(node.identOrDefault().name(), -1L);
    if (node.constantOrDefault().getKind() == CelConstant.Kind.INT64_VALUE) {
      value = node.constant().int64Value();
    } else if (call.function().equals("_*_") || call.function().equals("_+_")) {
      long left = foldConstant(call.args().getFirst());
      long right = foldConstant(call.args().getLast());
      if (left >= 0 && right >= 0) {
        value = call.function().equals("_*_") ? left * right : left + right;
      }
    }
    return value >= 0 && value <= TimeFilters.MAX_DAYS * 24 ? value : -1;
  }
}
