package com.cireda.ledger.simulator.checker.model;

import com.cireda.ledger.simulator.checker.wire.Demographics;
import com.cireda.ledger.simulator.checker.wire.Identifier;
import com.cireda.ledger.simulator.checker.wire.Micros;
import com.cireda.ledger.simulator.population.Population;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Members and their links over system time. Members that an identity change connects form one
 * group, which is checked as a unit.
 */
public final class Members {
  public static final String MERGE = "POST /v1/identity/merges";
  public static final String SPLIT = "POST /v1/identity/splits";

  private final Population population;
  private final Map<String, NavigableMap<Long, MemberState>> timelines = new HashMap<>();
  private final Map<Integer, MemberState> generatedStates = new ConcurrentHashMap<>();
  private final Map<Identifier, String> firstHolders = new HashMap<>();
  private final Map<String, NavigableSet<String>> groups = new HashMap<>();
  private final Map<String, Long> undecidedTimes = new HashMap<>();
  private final Map<String, IdentityChange> changes = new LinkedHashMap<>();

  /** The members that are merged away so far, in the order of their merges. */
  private final SequencedMap<String, Merged> mergedMembers = new LinkedHashMap<>();

  private final Map<String, Creation> creations = new HashMap<>();

  /** A split's new target: its identifiers, and the own ones of each member then merged away. */
  private record Creation(
      List<Identifier> identifiers, Map<String, Set<Identifier>> ownByMergedId) {}

  /**
   * What a member brought to its merge.
   *
   * @param own its identifiers less those of members merged into it
   * @param givesDeath whether the survivor was alive, and took this member's death
   * @param ownByMergedId the same of each member that was then merged into it
   */
  private record Merged(
      Set<Identifier> identifiers,
      Set<Identifier> own,
      boolean givesDeath,
      Map<String, Set<Identifier>> ownByMergedId) {}

  private record Enrolment(
      String memberId,
      String name,
      String birthDate,
      String sex,
      @Nullable String deceasedAt,
      List<Identifier> identifiers) {}

  private record Enrolments(List<Enrolment> members) {}

  private record ChangeRequest(
      String changeId,
      @Nullable String fromMemberId,
      String memberId,
      String intoMemberId,
      List<Identifier> identifiers,
      @Nullable Demographics member) {
    String getFromMemberId() {
      return fromMemberId == null ? memberId : fromMemberId;
    }
  }

  public Members(List<Operation> operations, Population population) {
    this.population = population;
    List<Operation> writes =
        operations.stream()
            .filter(operation ->
                operation.mayHaveCommitted()
                    && (operation.matches("POST /v1/members")
                        || operation.matches(MERGE)
                        || operation.matches(SPLIT)))
            .sorted(
                Comparator.comparingLong((Operation operation) -> operation.getWindow().earliest())
                    .thenComparing(Operation::isSuccessful))
            .toList();
    for (Operation write : writes) {
      if (write.matches("POST /v1/members")) {
        write.parseRequest(Enrolments.class).members.forEach(member -> enrollMember(member, write));
      } else if (write.isSuccessful()) {
        applyChange(write.parseRequest(ChangeRequest.class), write);
      }
    }
    writes.stream()
        .filter(write -> !write.matches("POST /v1/members"))
        .forEach(this::recordUnresolvedChange);
  }

  /** Returns the member's states by start time; a generated member's first is at {@code MIN}. */
  public NavigableMap<Long, MemberState> getTimeline(String memberId) {
    NavigableMap<Long, MemberState> recorded = timelines.get(memberId);
    if (recorded != null) {
      return recorded;
    }
    NavigableMap<Long, MemberState> timeline = new TreeMap<>();
    population
        .findMemberIndex(memberId)
        .ifPresent(index ->
            timeline.put(Micros.MIN, generatedStates.computeIfAbsent(index, this::generateState)));
    return timeline;
  }

  /** Returns the state at {@code time}; empty if the member does not exist or is undecided. */
  public Optional<MemberState> findState(String memberId, long time) {
    return findPossibleState(memberId, time)
        .filter(state ->
            state.isDecided() && time < undecidedTimes.getOrDefault(memberId, Micros.NEVER));
  }

  /** Returns the member that {@code memberId} is merged into, transitively, or itself. */
  public String findSurvivor(String memberId, long time) {
    return groups.containsKey(memberId)
        ? findPossibleState(memberId, time)
            .map(MemberState::mergedInto)
            .map(survivor -> findSurvivor(survivor, time))
            .orElse(memberId)
        : memberId;
  }

  /** Returns a member that {@code identifier} was linked to at some time. */
  public Optional<String> findHolder(Identifier identifier) {
    OptionalInt index = population.findMemberIndex(identifier.sourceId(), identifier.patientId());
    return index.isPresent()
        ? Optional.of(Population.formatMemberId(index.getAsInt()))
        : Optional.ofNullable(firstHolders.get(identifier));
  }

  public String getGroupId(String memberId) {
    NavigableSet<String> group = groups.get(memberId);
    return group == null ? memberId : group.first();
  }

  public Set<String> getGroup(String memberId) {
    return groups.containsKey(memberId) ? groups.get(memberId) : Set.of(memberId);
  }

  /** Returns the acknowledged identity changes by {@code changeId}, in system time order. */
  public Map<String, IdentityChange> getChanges() {
    return changes;
  }

  private Optional<MemberState> findPossibleState(String memberId, long time) {
    return Optional.ofNullable(getTimeline(memberId).floorEntry(time)).map(Map.Entry::getValue);
  }

  private MemberState generateState(int memberIndex) {
    var member = population.getMember(memberIndex);
    return new MemberState(
        1,
        member.identifiers().stream()
            .map(item -> new Identifier(item.sourceId(), item.patientId()))
            .collect(Collectors.toUnmodifiableSet()),
        new Demographics(member.name(), member.birthDate(), member.sex(), null),
        null,
        true);
  }

  private void enrollMember(Enrolment member, Operation write) {
    long time = write.getWindow().earliest();
    MemberState previous = findPossibleState(member.memberId, time).orElse(null);
    // A merged member can only repeat identifiers that its survivor has.
    boolean isMerged = previous != null && previous.mergedInto() != null;
    Set<Identifier> identifiers = new HashSet<>(isMerged ? List.of() : member.identifiers);
    identifiers.forEach(identifier -> firstHolders.putIfAbsent(identifier, member.memberId));
    var demographics =
        new Demographics(member.name, member.birthDate, member.sex, member.deceasedAt);
    if (previous == null) {
      putState(
          member.memberId,
          time,
          new MemberState(1, identifiers, demographics, null, write.isSuccessful()));
      return;
    }
    identifiers.addAll(previous.identifiers());
    if (write.isSuccessful()
        || !identifiers.equals(previous.identifiers())
        || !demographics.equals(previous.demographics())) {
      putState(
          member.memberId,
          time,
          new MemberState(
              previous.identityVersion(),
              identifiers,
              demographics,
              previous.mergedInto(),
              write.isSuccessful()));
    }
  }

  private void applyChange(ChangeRequest request, Operation write) {
    if (changes.containsKey(request.changeId)) {
      return;
    }
    long time = write.systemTime();
    String fromId = request.getFromMemberId();
    MemberState from =
        findPossibleState(fromId, time)
            .orElseThrow(() ->
                new IllegalArgumentException(
                    "Identity change %s names member %s, which the history lacks"
                        .formatted(request.changeId, fromId)));
    boolean isMerge = write.matches(MERGE);
    Set<Identifier> moved = isMerge ? from.identifiers() : Set.copyOf(request.identifiers);
    List<String> mergedIds =
        mergedMembers.keySet().stream()
            .filter(getGroup(fromId)::contains)
            .filter(memberId -> findSurvivor(memberId, time).equals(fromId))
            .toList();
    String originId =
        request.identifiers.stream()
            .flatMap(identifier ->
                mergedIds.reversed().stream().filter(id -> getMerged(id).own.contains(identifier)))
            .findFirst()
            .orElse(fromId);
    Map<String, Set<Identifier>> ownByMergedId =
        mergedIds.stream().collect(Collectors.toMap(id -> id, id -> getMerged(id).own));
    if (findPossibleState(request.intoMemberId, time).isEmpty()) {
      creations.put(request.intoMemberId, new Creation(request.identifiers, ownByMergedId));
    }
    MemberState into =
        findPossibleState(request.intoMemberId, time)
            .orElse(
                new MemberState(
                    0,
                    Set.of(),
                    Objects.requireNonNullElse(
                        request.member,
                        originId.equals(fromId)
                            ? from.demographics().withoutDeath()
                            : getState(originId, time).demographics()),
                    null,
                    true));
    Set<Identifier> kept = new HashSet<>(from.identifiers());
    kept.removeAll(moved);
    Set<Identifier> joined = new HashSet<>(into.identifiers());
    joined.addAll(moved);
    Demographics fromDemographics = from.demographics();
    boolean movesDeath;
    if (isMerge) {
      movesDeath =
          fromDemographics.deceasedAt() != null && into.demographics().deceasedAt() == null;
      Set<Identifier> own = new HashSet<>(moved);
      mergedIds.stream()
          .filter(memberId -> fromId.equals(getState(memberId, time).mergedInto()))
          .forEach(memberId ->
              own.removeIf(identifier ->
                  getMerged(memberId).identifiers.contains(identifier)
                      && !getMerged(memberId)
                          .ownByMergedId
                          .getOrDefault(fromId, Set.of())
                          .contains(identifier)));
      findInheritedIdentifiers(fromId, time).stream().filter(moved::contains).forEach(own::add);
      mergedMembers.put(fromId, new Merged(moved, own, movesDeath, ownByMergedId));
    } else {
      List<String> followerIds = relocateMembers(request, mergedIds, kept, joined, time);
      movesDeath =
          followerIds.stream()
              .anyMatch(memberId ->
                  getMerged(memberId).givesDeath
                      && Objects.equals(
                          getState(memberId, time).demographics().deceasedAt(),
                          from.demographics().deceasedAt()));
      fromDemographics = movesDeath ? fromDemographics.withoutDeath() : fromDemographics;
      mergedMembers.remove(request.intoMemberId);
    }
    Demographics target = into.demographics();
    if (movesDeath && target.deceasedAt() == null) {
      target =
          new Demographics(
              target.name(), target.birthDate(), target.sex(), from.demographics().deceasedAt());
    }
    putState(
        fromId,
        time,
        new MemberState(
            from.identityVersion() + 1,
            kept,
            fromDemographics,
            isMerge ? request.intoMemberId : null,
            from.isDecided()));
    putState(
        request.intoMemberId,
        time,
        new MemberState(into.identityVersion() + 1, joined, target, null, into.isDecided()));
    changes.put(
        request.changeId,
        new IdentityChange(request.changeId, time, fromId, request.intoMemberId, moved));
    joinGroups(fromId, request.intoMemberId);
  }

  /** Moves merged members to the side that alone has their identifiers. Returns the target's. */
  private List<String> relocateMembers(
      ChangeRequest split,
      List<String> mergedIds,
      Set<Identifier> kept,
      Set<Identifier> joined,
      long time) {
    Predicate<String> followsTarget =
        memberId -> {
          for (String id = memberId;
              id != null && mergedIds.contains(id);
              id = getState(id, time - 1).mergedInto()) {
            boolean hasJoined = !Collections.disjoint(getMerged(id).own, joined);
            boolean hasKept = !Collections.disjoint(getMerged(id).own, kept);
            if (id.equals(split.intoMemberId) || hasJoined != hasKept) {
              return id.equals(split.intoMemberId) || hasJoined;
            }
          }
          return false;
        };
    List<String> followerIds = mergedIds.stream().filter(followsTarget).toList();
    for (String memberId : mergedIds) {
      MemberState state = getState(memberId, time - 1);
      boolean follows = followerIds.contains(memberId);
      if (follows != followerIds.contains(state.mergedInto())) {
        putState(
            memberId,
            time,
            new MemberState(
                state.identityVersion(),
                state.identifiers(),
                state.demographics(),
                follows ? split.intoMemberId : split.getFromMemberId(),
                state.isDecided()));
      }
    }
    return followerIds;
  }

  /** A split's new target owns the identifiers of the member that it started from. */
  private List<Identifier> findInheritedIdentifiers(String targetId, long time) {
    Creation creation = creations.getOrDefault(targetId, new Creation(List.of(), Map.of()));
    return creation.identifiers.stream()
        .map(identifier ->
            creation.ownByMergedId.entrySet().stream()
                .filter(entry ->
                    entry.getValue().contains(identifier)
                        && targetId.equals(getState(entry.getKey(), time).mergedInto()))
                .flatMap(entry -> entry.getValue().stream())
                .toList())
        .filter(inherited -> !inherited.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  private Merged getMerged(String memberId) {
    return Objects.requireNonNull(mergedMembers.get(memberId));
  }

  private MemberState getState(String memberId, long time) {
    return findPossibleState(memberId, time).orElseThrow();
  }

  private void recordUnresolvedChange(Operation write) {
    ChangeRequest request = write.parseRequest(ChangeRequest.class);
    if (!changes.containsKey(request.changeId)) {
      joinGroups(request.getFromMemberId(), request.intoMemberId);
      getGroup(request.intoMemberId)
          .forEach(
              memberId -> undecidedTimes.merge(memberId, write.getWindow().earliest(), Math::min));
    }
  }

  private void joinGroups(String firstMemberId, String secondMemberId) {
    NavigableSet<String> group = new TreeSet<>(getGroup(firstMemberId));
    group.addAll(getGroup(secondMemberId));
    group.forEach(memberId -> groups.put(memberId, group));
  }

  private void putState(String memberId, long time, MemberState state) {
    NavigableMap<Long, MemberState> timeline = getTimeline(memberId);
    timeline.put(time, state);
    timelines.put(memberId, timeline);
  }
}
