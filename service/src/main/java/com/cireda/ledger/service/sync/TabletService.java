package com.cireda.ledger.service.sync;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.catalog.Assignments;
import com.cireda.ledger.engine.catalog.LostIntervals;
import com.cireda.ledger.engine.event.FlatEvent;
import com.cireda.ledger.engine.event.PackageIds;
import com.cireda.ledger.model.Action;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.MemberEvent;
import com.cireda.ledger.model.ReadNotice;
import com.cireda.ledger.model.ReviewItem;
import com.cireda.ledger.model.Visit;
import com.cireda.ledger.service.access.UpgradedStorageSecret;
import com.cireda.ledger.service.devices.Recalls;
import com.cireda.ledger.service.devices.SavedActions;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.ActionView;
import com.cireda.ledger.service.view.AsOf;
import com.cireda.ledger.service.view.HeldPackage;
import com.cireda.ledger.service.view.SyncReply;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;

/** What a tablet needs beside the sync, so that its data and notices belong to clinicians. */
public final class TabletService {
  private final Transactions transactions;
  private final SyncService sync;

  public TabletService(Transactions transactions, SyncService sync) {
    this.transactions = transactions;
    this.sync = sync;
  }

  /**
   * Records the secret from which tablets' storage keys derive, unless there is one. It is in the
   * catalog because those keys must outlive a restore and a change of the cluster's other secrets.
   *
   * @param firstFingerprint that of the first {@code clusterSecret} in the cluster's history
   * @param randomSecret the secret of a new cluster
   */
  public void bootstrapStorageSecret(long firstFingerprint, String randomSecret) {
    if (getStorageSecret().isEmpty()) {
      // A new cluster records the secret before its first rules.
      boolean isUpgraded = readLatest().getEnvironment().rulesActivatedAt() != 0;
      String secret =
          isUpgraded ? UpgradedStorageSecret.deriveSecret(firstFingerprint) : randomSecret;
      var _ =
          transactions.commitPlan(
              Principal.ROOT,
              _ -> {
                var proposal = new Proposal();
                proposal.editCatalog().setStorageSecret(secret);
                return proposal;
              });
      var _ = readLatest();
    }
  }

  public String getStorageSecret() {
    return transactions.getLocalSnapshot().catalog().getCredentials().getStorageSecret();
  }

  /**
   * The holder of a device token.
   *
   * @param storageKeyId differs for each person who has had {@code clinicianId}
   * @param tokenExpiresAt zero if the token does not expire
   */
  public record Clinician(String clinicianId, String storageKeyId, long tokenExpiresAt) {}

  /** Returns the clinician of {@code device}, once the log has confirmed its token. */
  public AsOf<Clinician> confirmClinician(Principal device) {
    Snapshot latest = readLatest();
    Credential credential = latest.authenticatePrincipal(device);
    String clinicianId = credential.getClinicianId();
    return new AsOf<>(
        latest.asOf(),
        new Clinician(
            clinicianId, getStorageKeyId(latest, clinicianId), credential.getExpiresAt()));
  }

  private static String getStorageKeyId(Snapshot snapshot, String clinicianId) {
    Credential account =
        snapshot
            .catalog()
            .getCredentials()
            .get(Credential.Kind.ACCOUNT, clinicianId, snapshot.asOf());
    String digest = account == null ? "" : account.getAccount().getSuccessorDigest();
    // No clinicianId has a control character.
    return digest.isEmpty() ? clinicianId : clinicianId + '\n' + digest;
  }

  /** Keeps {@code notices} from every later sync of the clinician of {@code device}. */
  public long markNoticesRead(Principal device, List<ReadNotice> notices) {
    return transactions
        .commitPlan(
            device,
            snapshot -> {
              String clinicianId = snapshot.authenticatePrincipal(device).getClinicianId();
              var proposal = new Proposal();
              for (ReadNotice notice : notices) {
                proposal
                    .editCatalog()
                    .addReadNotices(notice.toBuilder().setClinicianId(clinicianId));
              }
              return proposal;
            })
        .systemTime();
  }

  /**
   * A person whom a clinician visited with a package.
   *
   * @param visit as it was scheduled, with the member id that it named
   * @param memberId the member that has that person's record now
   * @param isInCaseload whether the clinician's next sync has a package of {@code memberId}
   */
  public record VisitedMember(Visit visit, String memberId, boolean isInCaseload, long asOf) {}

  /**
   * Lists the person of each visit of {@code cited}. They can differ if a merge has been undone,
   * because the package had the visits of both people.
   */
  public List<VisitedMember> listVisitedMembers(Principal device, HeldPackage cited) {
    Snapshot latest = readLatest();
    String clinicianId = latest.authenticatePrincipal(device).getClinicianId();
    long issuedAt = PackageIds.parseSystemTime(cited.packageId());
    MemberEvent event =
        FlatEvent.parseFirst(latest.readRows(latest.planEventRead(cited.memberId(), issuedAt)));
    if (event == null
        || !Recalls.isIssuedToClinician(latest, event, cited.packageId(), clinicianId)) {
      throw new LedgerException(
          Code.NOT_FOUND,
          "packageId '" + cited.packageId() + "' of this member was not issued to this clinician");
    }
    var schedule = latest.catalog().getSchedule();
    var caseload = schedule.listCaseload(clinicianId, latest.asOf());
    return event.getIssuedPackage().getVisitsList().stream()
        .map(issued -> Objects.requireNonNull(schedule.getVisit(issued.getVisitId(), issuedAt)))
        .map(visit -> {
          String memberId =
              latest.catalog().getDirectory().resolveMerges(visit.getMemberId(), latest.asOf());
          return new VisitedMember(visit, memberId, caseload.containsKey(memberId), latest.asOf());
        })
        .toList();
  }

  public LockedTablets getLockedTablets() {
    return new LockedTablets(transactions);
  }

  /**
   * An action whose encryption proves that {@code clinicianId} recorded it, unless that is empty.
   */
  public record AuthoredAction(String clinicianId, Action action) {}

  /**
   * Uploads for {@code deviceId} the actions that earlier clinicians left on the tablet of {@code
   * carrier}. Without actions it records no sync, and only reports the device's cursor.
   */
  public SyncReply relayActions(
      Principal carrier, String deviceId, List<AuthoredAction> actions, long lastVerdictTime) {
    Snapshot latest = readLatest();
    latest.authenticateUploader(carrier);
    Assignments assignments = latest.getAssignments(deviceId);
    boolean isRegistered = !assignments.history().isEmpty();
    if (actions.isEmpty() && !(isRegistered && latest.isLost(lastVerdictTime))) {
      return SyncReply.ofIncomplete(latest.asOf(), new SavedActions(latest, deviceId).readCursor());
    }
    if (!isRegistered) {
      throw new LedgerException(Code.NOT_FOUND, "device '" + deviceId + "' is not registered");
    }
    for (AuthoredAction authored : actions) {
      long issuedAt = PackageIds.parseSystemTime(authored.action().getPackageId());
      // The device's own token could also send an action without an author in a sync.
      boolean isOwnUpload = authored.clinicianId().isEmpty() && carrier.id().equals(deviceId);
      if (isOwnUpload) {
        latest.checkCitedPackage(carrier, issuedAt);
      }
      if (issuedAt != 0
          && !isOwnUpload
          && !latest.isLost(issuedAt)
          && !assignments.getClinicianId(issuedAt).equals(authored.clinicianId())) {
        throw new LedgerException(
            Code.INVALID_REQUEST,
            "the package of sequence "
                + authored.action().getSequence()
                + " was not issued to its clinicianId");
      }
    }
    return sync.syncDevice(
        new Principal(Credential.Kind.DEVICE, deviceId, Assignments.RELAY_GENERATION),
        new SyncService.Request(
                RepeatedActions.markRepeats(
                    new SavedActions(latest, deviceId),
                    actions.stream()
                        .map(authored ->
                            addAuthor(latest, authored.action(), authored.clinicianId()))
                        .toList()),
                List.of(),
                false)
            .withLastVerdictTime(lastVerdictTime));
  }

  /** Lists the sequences of the {@code actions} that the clinician of {@code carrier} sealed. */
  public Set<Long> listOwnSequences(Principal carrier, List<AuthoredAction> actions) {
    Credential credential = carrier.findValidCredential(transactions.getLocalSnapshot());
    return actions.stream()
        .filter(
            item -> credential != null && item.clinicianId().equals(credential.getClinicianId()))
        .map(item -> item.action().getSequence())
        .collect(Collectors.toSet());
  }

  /** Whether a restore lost the package that would show who recorded {@code action}. */
  static boolean needsAuthor(Snapshot snapshot, Action action) {
    return snapshot.getEnvironment().isEnabled(EngineFeature.RECORDED_AUTHORS)
        && snapshot.isLost(PackageIds.parseSystemTime(action.getPackageId()));
  }

  /** The caller has proved {@code clinicianId}, by the encryption or the token. */
  static Action addAuthor(Snapshot snapshot, Action action, String clinicianId) {
    return needsAuthor(snapshot, action)
        ? action.toBuilder().setAuthor(clinicianId).build()
        : action;
  }

  /** Also refuses a token that a reassignment has replaced. Only a refusal takes a barrier. */
  public void requireCurrentToken(Principal device) {
    var _ = transactions.runConfirmedCheck(snapshot -> snapshot.authenticatePrincipal(device));
  }

  /**
   * Opens a review for the saved {@code placeholder} of an action that was sealed with other keys,
   * once per device, author and restore.
   *
   * @param statedAuthorId as the tablet states it, without proof; empty if it states none
   */
  public void reportUndecryptable(ActionView placeholder, String statedAuthorId) {
    try {
      openUndecryptableReview(placeholder, statedAuthorId);
    } catch (LedgerException e) {
      throw SyncService.createUnknownOutcome(e);
    }
  }

  private void openUndecryptableReview(ActionView placeholder, String statedAuthorId) {
    Snapshot latest = readLatest();
    long restoreTime =
        latest
            .catalog()
            .getLostIntervals()
            .findLastInterval(latest.asOf())
            .map(LostIntervals.Interval::restoreTime)
            .orElse(0L);
    String note =
        statedAuthorId.isEmpty() ? "" : "The tablet names " + statedAuthorId + " as the author.";
    var reviewed =
        new ActionView(
            placeholder.eventMemberId(),
            placeholder.deviceId(),
            "",
            placeholder.systemTime(),
            placeholder.action().toBuilder().setNote(note).build(),
            placeholder.verdict());
    String requestId =
        "undecryptable/" + restoreTime + "/" + placeholder.deviceId() + "\n" + statedAuthorId;
    var _ =
        new Transactions(latest.cluster(), requestId)
            .commitPlan(
                Principal.ROOT,
                snapshot ->
                    SequenceReuseCheck.planReview(
                        snapshot, ReviewItem.Cause.UNDECRYPTABLE, reviewed));
  }

  private Snapshot readLatest() {
    return transactions.beginRead(Principal.ROOT, OptionalLong.empty());
  }
}
