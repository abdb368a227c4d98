package com.cireda.ledger.service.records.relations;

import com.cireda.ledger.engine.storage.Keys;
import com.cireda.ledger.engine.timeline.RecordKey;
import com.cireda.ledger.model.ClaimAlias;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import com.cireda.ledger.model.RecordHolders;
import com.cireda.ledger.model.Relation;
import com.cireda.ledger.records.FactContents;
import com.cireda.ledger.records.WithdrawalPolicy;
import com.cireda.ledger.records.WithdrawalPolicy.Content;
import com.cireda.ledger.records.WithdrawalPolicy.Decision;
import com.cireda.ledger.records.WithdrawalPolicy.Evidence;
import com.cireda.ledger.records.WithdrawalPolicy.Mark;
import com.cireda.ledger.records.WithdrawalPolicy.Order;
import com.cireda.ledger.records.WithdrawalPolicy.Patient;
import com.cireda.ledger.service.records.RecordConflicts;
import com.cireda.ledger.service.records.RecordEntries;
import com.cireda.ledger.service.records.RecordLimits;
import com.cireda.ledger.service.records.legacy.EarlierReleases;
import com.cireda.ledger.service.records.legacy.EarlierWithdrawals;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the claims that a claim replaces, by any of their aliases and in any order of arrival. The
 * entry of an alias lists the claims that have it, and those that name it as their prior claim.
 */
public final class ClaimReplacements {
  /** No source can send a control character, so no record has such an id. */
  private static final String KEY_PREFIX = "\u0015";

  /** Precedes an alias in the entry of the versions that name it without replacing its claim. */
  private static final String KEPT_PREFIX = "\u0015";

  private static final int RANK_COUNT = 4;

  private final Snapshot snapshot;
  private final String sourceId;
  private final RecordEntries entries;
  private final Proposal proposal;
  private final EarlierWithdrawals earlierWithdrawals;
  private final List<Fact> result = new ArrayList<>();
  private final ReplacedClaims replaced;

  public ClaimReplacements(
      Snapshot snapshot,
      String sourceId,
      RecordEntries entries,
      EarlierReleases releases,
      Proposal proposal) {
    earlierWithdrawals = new EarlierWithdrawals(releases, entries, proposal);
    this.snapshot = snapshot;
    this.sourceId = sourceId;
    this.entries = entries;
    this.proposal = proposal;
    replaced = new ReplacedClaims(sourceId, entries, result);
  }

  /** Returns {@code rows} with the retractions of the claims and lines that they replace. */
  public List<Fact> addRetractions(List<Fact> rows) {
    List<String> keys =
        rows.stream()
            .filter(ClaimReplacements::startsVersion)
            .map(row -> row.getFiling().getRelation())
            .flatMap(relation ->
                Stream.concat(
                    listAliases(relation).stream(),
                    Stream.concat(
                            relation.getReplacesList().stream(), relation.getKeepsList().stream())
                        .flatMap(alias -> Stream.of(alias, KEPT_PREFIX + alias))))
            .map(KEY_PREFIX::concat)
            .toList();
    if (keys.isEmpty()) {
      return rows;
    }
    entries.loadEntries(keys);
    for (int start = 0, end; start < rows.size(); start = end) {
      Fact first = rows.get(start);
      end = start + 1;
      while (startsVersion(first) && end < rows.size() && continuesVersion(first, rows.get(end))) {
        end++;
      }
      result.addAll(rows.subList(start, end));
      if (startsVersion(first)) {
        addVersion(rows.subList(start, end));
      }
    }
    return result;
  }

  private void addVersion(List<Fact> rows) {
    Fact first = rows.getFirst();
    Relation relation = first.getFiling().getRelation();
    ClaimAlias use =
        ClaimAlias.newBuilder()
            .setPatientId(first.getPatientId())
            .setPrefix(relation.getPrefix())
            .setNamespace(first.getFiling().getNamespace())
            .setRevision(first.getRevision())
            .build();
    // The id of a posted resource identifies it only within its bundle.
    if (!first.getFiling().hasInstance()) {
      List<String> lineIds = retractOmittedLines(rows, use);
      for (String alias : listAliases(relation)) {
        ClaimAlias.Builder named = use.toBuilder();
        if (alias.equals(relation.getPrefix())) {
          named.addAllRecordIds(lineIds);
          relation.getAliasesList().forEach(other -> named.addAliasSystems(getSystem(other)));
        }
        putUse(alias, named.build());
      }
    }
    for (String alias : relation.getReplacesList()) {
      ClaimAlias.Builder stated =
          use.toBuilder().setReplacementRevision(relation.getReplacementRevision());
      ClaimAlias replacement =
          (relation.hasTime() ? stated.setTime(relation.getTime()) : stated).build();
      putUse(alias, replacement);
      List<ClaimAlias> claims = listClaims(alias, replacement);
      claims.forEach(claim -> replaceClaim(alias, replacement, claim));
      if (claims.stream().noneMatch(claim -> hasSameMember(claim, replacement))) {
        disputeUnresolved(alias, replacement, relation);
      }
    }
    for (String prefix : relation.getKeepsList()) {
      putUse(KEPT_PREFIX + prefix, use);
      for (ClaimAlias replacement : listUses(prefix)) {
        if (isReplacement(replacement)
            && isSameClaim(replacement, use)
            && isRevoked(prefix, replacement)) {
          listClaims(prefix, replacement)
              .forEach(claim -> replaceClaim(prefix, replacement, claim));
        }
      }
      for (String storedPrefix : RelatedIds.listStoredForms(use.getNamespace(), prefix)) {
        result.addAll(
            earlierWithdrawals.restoreClaim(
                new RecordKey(sourceId, use.getPatientId(), storedPrefix),
                relation.getReplacementRevision()));
      }
    }
    if (rows.stream().anyMatch(FactContents::isActive)) {
      for (String alias : listAliases(relation)) {
        listUses(alias).stream()
            .filter(other -> isReplacement(other) && !isSameClaim(other, use))
            .forEach(replacement -> {
              // An identifier that this claim shares puts the retraction of the others in doubt.
              List<ClaimAlias> claims = listClaims(alias, replacement);
              (isSharedIdentifier(alias, use, claims) ? claims : List.of(use))
                  .forEach(claim -> replaceClaim(alias, replacement, claim));
            });
      }
    }
  }

  /**
   * A version without a prefix retraction retracts the lines that it lacks one by one, in its own
   * order. Returns the ids of all lines that such versions have had.
   */
  private List<String> retractOmittedLines(List<Fact> rows, ClaimAlias use) {
    var lineIds = new LinkedHashSet<String>();
    listUses(use.getPrefix()).stream()
        .filter(known -> !isReplacement(known) && isSameClaim(known, use))
        .forEach(known -> lineIds.addAll(known.getRecordIdsList()));
    if (rows.stream().noneMatch(Fact::getPrefix)) {
      Set<String> statedIds =
          rows.stream().map(Fact::getRecordId).collect(Collectors.toCollection(LinkedHashSet::new));
      // An undated retraction has the highest rank. A dated one contradicts a version of its time.
      long revision =
          rows.getFirst().getFiling().getTieTo() == 0 ? use.getRevision() : RANK_COUNT - 1;
      for (String recordId : Sets.difference(lineIds, statedIds)) {
        result.add(
            RelatedIds.startPrefixRetraction(sourceId, use.getPatientId(), recordId, revision)
                .clearPrefix()
                .setGroupPrefix(use.getPrefix())
                .setFiling(
                    rows.getFirst().getFiling().toBuilder().clearRelation().clearEarlierReading())
                .build());
      }
      RecordLimits.checkDerivedRowCount(result.size());
      lineIds.addAll(statedIds);
    }
    return List.copyOf(lineIds);
  }

  private void replaceClaim(String alias, ClaimAlias replacement, ClaimAlias claim) {
    List<ClaimAlias> claims = listClaims(alias, replacement);
    boolean isOwn = hasSameMember(claim, replacement);
    // An alias that the replacement's member has too, or several others, is unique only within one.
    boolean isOnlyClaim =
        claim.getNamespace().equals(replacement.getNamespace())
            && claims.stream().allMatch(other -> hasSameMember(other, claim));
    Decision decision =
        WithdrawalPolicy.decide(
            new Evidence(
                isOwn ? Patient.SAME_ID : Patient.OTHER_MEMBER,
                WithdrawalPolicy.Key.SAME,
                Mark.CHANGE,
                isOnlyClaim ? Content.MATCHING : Content.UNSTATED,
                compareVersions(alias, replacement, claim)));
    if (decision == Decision.DISPUTE) {
      disputeClaim(replacement, claim);
    } else if (decision == Decision.WITHDRAW && mayBeKept(alias, replacement, claim, claims)) {
      // Another replacement may withdraw the claim beyond doubt.
      if (listUses(alias).stream()
          .noneMatch(other ->
              isReplacement(other)
                  && !isSameClaim(other, replacement)
                  && !isSameClaim(other, claim)
                  && !mayBeKept(alias, other, claim, claims))) {
        replaced.restoreLines(alias, claim, replacement);
        disputeClaim(replacement, claim);
      }
    } else if (decision == Decision.WITHDRAW && !alias.equals(claim.getPrefix())) {
      // Under the replacement's patient id, so that a split can undo it. A reader sends the same
      // row for a prior claim that is named by its own id.
      Fact.Builder retraction =
          RelatedIds.startPrefixRetraction(
              sourceId,
              replacement.getPatientId(),
              claim.getPrefix(),
              replacement.getReplacementRevision());
      if (!claim.getNamespace().isEmpty()) {
        retraction
            .getFilingBuilder()
            .setNamespace(claim.getNamespace())
            .setMatch(Filing.Match.IMPLIED);
      }
      result.add(retraction.build());
    }
  }

  /** Whether {@code replacement} was taken back, or may mean another claim with the identifier. */
  private boolean mayBeKept(
      String alias, ClaimAlias replacement, ClaimAlias claim, List<ClaimAlias> claims) {
    return isRevoked(alias, replacement)
        || isSharedIdentifier(alias, claim, claims)
        || (alias.contains("|")
            && replacement.hasTime()
            && replaced.hasOtherDate(claim, replacement.getTime()));
  }

  /** Whether a later version of {@code replacement} was rejected or entered in error. */
  private boolean isRevoked(String alias, ClaimAlias replacement) {
    entries.loadEntries(List.of(KEY_PREFIX + KEPT_PREFIX + alias));
    return listUses(KEPT_PREFIX + alias).stream()
        .anyMatch(
            use -> isSameClaim(use, replacement) && use.getRevision() > replacement.getRevision());
  }

  /**
   * Whether {@code alias} is an identifier, such as a prescription's or an account's, that several
   * of the member's {@code claims} of one type have without replacing each other under it.
   */
  private boolean isSharedIdentifier(String alias, ClaimAlias claim, List<ClaimAlias> claims) {
    return alias.contains("|")
        && claims.stream()
                .filter(other ->
                    hasSameMember(other, claim)
                        && other.getNamespace().equals(claim.getNamespace())
                        && getSystem(other.getPrefix()).equals(getSystem(claim.getPrefix()))
                        && !replacesAlias(other, alias))
                .map(ClaimAlias::getPrefix)
                .distinct()
                .count()
            > 1;
  }

  private boolean replacesAlias(ClaimAlias claim, String alias) {
    return listUses(alias).stream().anyMatch(use -> isReplacement(use) && isSameClaim(use, claim));
  }

  /**
   * A claim that is updated after its replacement may be restored, or only exported again. Claims
   * that each replace the number that they share are ordered by their times.
   */
  private Order compareVersions(String alias, ClaimAlias replacement, ClaimAlias claim) {
    if (!replacesAlias(claim, alias)) {
      return claim.getRevision() < replacement.getReplacementRevision()
          ? Order.LATER
          : Order.UNKNOWN;
    }
    long time = replacement.getReplacementRevision() / RANK_COUNT;
    long claimTime = claim.getRevision() / RANK_COUNT;
    if (time != replacement.getRevision() / RANK_COUNT || time == claimTime) {
      return Order.UNKNOWN;
    }
    return time > claimTime ? Order.LATER : Order.EARLIER;
  }

  /** Disputes the patient's claims of the same date that have no alias of that system. */
  private void disputeUnresolved(String alias, ClaimAlias replacement, Relation relation) {
    String type = replacement.getPrefix().substring(0, replacement.getPrefix().indexOf('/') + 1);
    if (!relation.hasTime() || alias.startsWith(type)) {
      return;
    }
    var claims = new LinkedHashMap<String, Fact>();
    entries.countComparedRevisions(result.size());
    for (Fact line :
        Iterables.concat(
            entries.readPrefix(new RecordKey(sourceId, replacement.getPatientId(), type)),
            result)) {
      int end = line.getRecordId().indexOf('/', type.length()) + 1;
      if (FactContents.isActive(line)
          && line.getPatientId().equals(replacement.getPatientId())
          && line.getRecordId().startsWith(type)
          && end > 0
          && line.getValidFrom() == relation.getTime()
          && line.getRevision() < replacement.getReplacementRevision()) {
        claims.put(line.getRecordId().substring(0, end), line);
      }
    }
    claims.remove(replacement.getPrefix());
    entries.loadEntries(claims.keySet().stream().map(KEY_PREFIX::concat).toList());
    claims.forEach((prefix, line) -> {
      ClaimAlias claim =
          replacement.toBuilder().setPrefix(prefix).setRevision(line.getRevision()).build();
      if (listUses(prefix).stream()
          .noneMatch(use ->
              isSameClaim(use, claim) && use.getAliasSystemsList().contains(getSystem(alias)))) {
        disputeClaim(replacement, claim);
      }
    });
  }

  private void disputeClaim(ClaimAlias replacement, ClaimAlias claim) {
    Fact cause =
        RelatedIds.startPrefixRetraction(
                sourceId,
                claim.getPatientId(),
                claim.getPrefix(),
                replacement.getReplacementRevision())
            .build();
    RecordConflicts.proposeItem(
        RecordConflicts.createDispute(
                "prior-"
                    + Keys.computeDigest(
                        String.join(
                            "\0",
                            claim.getPatientId(),
                            claim.getPrefix(),
                            replacement.getPrefix())),
                cause,
                List.of(),
                RelatedIds.listStoredForms(claim.getNamespace(), claim.getPrefix()),
                "may be the prior claim of '"
                    + replacement.getPrefix()
                    + "', and stays effective. If it was replaced, cancel or withdraw it")
            .setDisputedRevision(
                Math.max(claim.getRevision(), replacement.getReplacementRevision()))
            .build(),
        cause,
        proposal);
  }

  /** Keeps the highest revision of each claim. A full entry belongs to a placeholder. */
  private void putUse(String alias, ClaimAlias use) {
    List<ClaimAlias> uses = listUses(alias);
    int index =
        Iterables.indexOf(
            uses, known -> isSameClaim(known, use) && isReplacement(known) == isReplacement(use));
    RecordHolders.Builder entry = entries.getEntry(KEY_PREFIX + alias).toBuilder();
    if (index >= 0
        && !uses.get(index).equals(use)
        && uses.get(index).getRevision() <= use.getRevision()) {
      entries.putEntry(KEY_PREFIX + alias, entry.setClaimAliases(index, use).build());
    } else if (index < 0 && uses.size() < RecordLimits.MAX_REPORT_COUNT) {
      entries.putEntry(KEY_PREFIX + alias, entry.addClaimAliases(use).build());
    }
  }

  private List<ClaimAlias> listUses(String alias) {
    return entries.getEntry(KEY_PREFIX + alias).getClaimAliasesList();
  }

  /** Lists the claims that have {@code alias}, without {@code replacement} itself. */
  private List<ClaimAlias> listClaims(String alias, ClaimAlias replacement) {
    return listUses(alias).stream()
        .filter(use -> !isReplacement(use) && !use.getPrefix().equals(replacement.getPrefix()))
        .toList();
  }

  private boolean hasSameMember(ClaimAlias first, ClaimAlias second) {
    return snapshot.hasSameHolder(sourceId, first.getPatientId(), second.getPatientId());
  }

  private static boolean isSameClaim(ClaimAlias first, ClaimAlias second) {
    return first.getPrefix().equals(second.getPrefix())
        && first.getPatientId().equals(second.getPatientId());
  }

  private static boolean isReplacement(ClaimAlias use) {
    return use.getReplacementRevision() != 0;
  }

  private static List<String> listAliases(Relation relation) {
    return Stream.concat(Stream.of(relation.getPrefix()), relation.getAliasesList().stream())
        .toList();
  }

  /** An alias is {@code SYSTEM|VALUE} or {@code TYPE/ID/}. */
  private static String getSystem(String alias) {
    return alias.substring(0, alias.indexOf(alias.contains("|") ? '|' : '/') + 1);
  }

  private static boolean startsVersion(Fact row) {
    return row.getFiling().getRelation().getRole() == Relation.Role.VERSION;
  }

  private static boolean continuesVersion(Fact first, Fact row) {
    return !startsVersion(row)
        && row.getPatientId().equals(first.getPatientId())
        && row.getRecordId().startsWith(first.getFiling().getRelation().getPrefix());
  }
}
