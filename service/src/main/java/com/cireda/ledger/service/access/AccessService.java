package com.cireda.ledger.service.access;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.catalog.Assignments;
import com.cireda.ledger.engine.catalog.Credentials;
import com.cireda.ledger.engine.timeline.Findings;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.model.SigningKeys;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Registers;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;
import com.cireda.ledger.service.view.AsOf;
import com.cireda.ledger.service.view.Page;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;

/** Sources, devices, users and signing keys. */
public final class AccessService {
  /** The gateway derives the token from {@code principal}, so registering again repeats it. */
  public record Registration(long systemTime, Principal principal) {}

  private static final Instant GENERATION_EPOCH = Instant.parse("2020-01-01T00:00:00Z");
  private static final int MAX_FIRST_GENERATION = 2_000_000_000;

  private final Transactions transactions;

  public AccessService(Transactions transactions) {
    this.transactions = transactions;
  }

  /**
   * Returns the principal's credential. It may be a moment old; each service checks it again at the
   * request's own position in the log.
   */
  public Credential authenticatePrincipal(Principal principal) {
    // An operator needs the status, and to vouch for a disk, while the catalog is not open.
    return principal.equals(Principal.ROOT)
        ? Principal.ROOT_CREDENTIAL
        : transactions.runConfirmedCheck(snapshot -> snapshot.authenticateUploader(principal));
  }

  /** Checks the token against every acknowledged revocation, for a request that uses no service. */
  public void confirmPrincipal(Principal principal) {
    if (!principal.equals(Principal.ROOT)) {
      transactions.beginRead(principal, OptionalLong.empty());
    }
  }

  /** Whether this node can check {@code principal} without reading its store. */
  public boolean isCredentialCached(Principal principal) {
    return principal.equals(Principal.ROOT)
        || transactions
            .getLocalSnapshot()
            .catalog()
            .getCredentials()
            .isCached(principal.kind(), principal.id());
  }

  /** Whether this node's catalog shows the token as ended, which no later entry can undo. */
  public boolean isKnownRevoked(Principal principal) {
    if (principal.equals(Principal.ROOT)) {
      return false;
    }
    Snapshot snapshot = transactions.getLocalSnapshot();
    Credential credential =
        snapshot.catalog().getCredentials().get(principal.kind(), principal.id(), snapshot.asOf());
    return principal.isEndedBy(credential) && snapshot.findReassignmentTime(principal).isEmpty();
  }

  public Registration putSource(Principal admin, Source source) {
    return putSource(admin, new SourcePatch(source, List.of()));
  }

  public Registration putSource(Principal admin, SourcePatch patch) {
    Source source = patch.source();
    if (source.getSourceId().equals(Findings.SOURCE_ID)) {
      throw new LedgerException(
          Code.INVALID_REQUEST,
          "sourceId '" + Findings.SOURCE_ID + "' is reserved for clinicians' findings");
    }
    var credential =
        Credential.newBuilder().setKind(Credential.Kind.SOURCE).setId(source.getSourceId());
    return registerCredential(
        admin,
        credential,
        snapshot -> {
          Source existing = snapshot.getEnvironment().sources().get(source.getSourceId());
          boolean hasKind = source.getKind() != Source.Kind.KIND_UNSPECIFIED;
          if (existing == null && !hasKind) {
            throw new LedgerException(Code.INVALID_REQUEST, "kind is required for a new source");
          }
          if (existing != null && hasKind && existing.getKind() != source.getKind()) {
            throw new LedgerException(
                Code.SOURCE_KIND_FIXED,
                "source '" + source.getSourceId() + "' has kind " + existing.getKind());
          }
          var proposal = new Proposal();
          proposal.editCatalog().setSource(existing == null ? source : patch.mergeWith(existing));
          return proposal;
        });
  }

  /**
   * Returns the source's current principal. Unlike registering it again, this never ends a
   * revocation.
   */
  public AsOf<Principal> getSourcePrincipal(Principal admin, String sourceId) {
    Snapshot snapshot = transactions.beginRead(admin, OptionalLong.empty());
    snapshot.getSource(sourceId);
    Credential credential =
        snapshot.catalog().getCredentials().get(Credential.Kind.SOURCE, sourceId, snapshot.asOf());
    if (credential == null || credential.getRevoked()) {
      throw new LedgerException(
          Code.NOT_FOUND,
          "the token of source '"
              + sourceId
              + "' is revoked; PUT /v1/sources/"
              + sourceId
              + " issues a new one");
    }
    return new AsOf<>(snapshot.asOf(), Principal.of(credential));
  }

  /** After a change of clinician, the previous token can only upload its unsent actions. */
  public Registration putDevice(Principal admin, String deviceId, String clinicianId) {
    return putDevice(admin, deviceId, clinicianId, 0);
  }

  /** An {@code expiresAt} of zero keeps the expiry of a valid token, and gives a new one none. */
  public Registration putDevice(
      Principal admin, String deviceId, String clinicianId, long expiresAt) {
    var credential =
        Credential.newBuilder()
            .setExpiresAt(expiresAt)
            .setKind(Credential.Kind.DEVICE)
            .setId(deviceId)
            .setIssuedByAdmin(deviceId.startsWith(ProviderGrants.ID_PREFIX));
    return registerCredential(
        admin, credential.setClinicianId(clinicianId), snapshot -> new Proposal());
  }

  /** As {@link #putDevice} for a sign-in, but never undoes a revocation or a reassignment. */
  public Registration putProviderDevice(String deviceId, String clinicianId) {
    var credential = Credential.newBuilder().setKind(Credential.Kind.DEVICE).setId(deviceId);
    return registerCredential(
        Principal.ROOT,
        credential.setClinicianId(clinicianId),
        snapshot -> {
          Credential existing =
              snapshot
                  .catalog()
                  .getCredentials()
                  .get(Credential.Kind.DEVICE, deviceId, snapshot.asOf());
          if (existing != null
              && (existing.getRevoked() || !existing.getClinicianId().equals(clinicianId))) {
            throw new LedgerException(
                Code.UNAUTHENTICATED,
                "device '" + deviceId + "' was just revoked or reassigned; sign in again");
          }
          return new Proposal();
        });
  }

  /** Lists in id order the devices that {@code clinicianId}, unless it is empty, has ever had. */
  public Page<Assignments> listDevices(
      Principal user, String prefix, String clinicianId, PageRequest page) {
    Snapshot snapshot = transactions.beginRead(user, page.asOf());
    Page<Credential> devices =
        listCredentials(
            snapshot,
            prefix,
            page,
            device ->
                device.getKind() == Credential.Kind.DEVICE
                    && (clinicianId.isEmpty()
                        || snapshot.getAssignments(device.getId()).hasHad(clinicianId)));
    return new Page<>(
        snapshot.asOf(),
        devices.items().stream().map(device -> snapshot.getAssignments(device.getId())).toList(),
        devices.nextCursor());
  }

  public Page<Credential> listUsers(Principal user, String prefix, PageRequest page) {
    return listCredentials(
        transactions.beginRead(user, page.asOf()),
        prefix,
        page,
        credential -> credential.getKind() == Credential.Kind.USER);
  }

  private static Page<Credential> listCredentials(
      Snapshot snapshot, String prefix, PageRequest page, Predicate<Credential> filter) {
    return Page.ofIds(
        snapshot.asOf(),
        snapshot
            .catalog()
            .getCredentials()
            .listCredentials(prefix, filter, page.cursor(), snapshot.asOf(), page.limit()),
        page.limit(),
        Credential::getId);
  }

  /** Returns the credential after every acknowledged change. */
  public Optional<Credential> findCredential(Credential.Kind kind, String id) {
    Snapshot snapshot = transactions.beginRead(Principal.ROOT, OptionalLong.empty());
    return Optional.ofNullable(snapshot.catalog().getCredentials().get(kind, id, snapshot.asOf()));
  }

  /** Changing a user's role ends the previous token. */
  public Registration putUser(Principal admin, String userId, Credential.Role role) {
    return putUser(admin, userId, role, 0);
  }

  /** {@code expiresAt} is as for a device. */
  public Registration putUser(
      Principal admin, String userId, Credential.Role role, long expiresAt) {
    var credential =
        Credential.newBuilder().setExpiresAt(expiresAt).setKind(Credential.Kind.USER).setId(userId);
    return registerCredential(admin, credential.setRole(role), snapshot -> new Proposal());
  }

  /** As {@link #putUser}, but never undoes an administrator's revocation or an expiry. */
  public Registration putProviderUser(String userId, Credential.Role role) {
    var credential = Credential.newBuilder().setKind(Credential.Kind.USER).setId(userId);
    return registerCredential(
        Principal.ROOT,
        credential.setRole(role),
        snapshot -> {
          checkProviderUser(snapshot, userId);
          return new Proposal();
        });
  }

  static void checkProviderUser(Snapshot snapshot, String userId) {
    Credential existing =
        snapshot.catalog().getCredentials().get(Credential.Kind.USER, userId, snapshot.asOf());
    if (existing != null
        && !existing.getSignedOut()
        && (existing.getRevoked() || Principal.hasExpired(existing, snapshot.asOf()))) {
      throw new LedgerException(
          Code.UNAUTHENTICATED,
          "user '"
              + userId
              + "' is revoked or has expired; an administrator must register it again");
    }
  }

  /**
   * Adds the end of {@code token} to {@code proposal}, unless it has ended. Unlike a revocation, it
   * lets a tablet upload its sealed actions, and a user sign in again.
   */
  static Proposal planExpiry(Snapshot snapshot, Proposal proposal, Principal token, String cause) {
    Credential credential = token.findValidCredential(snapshot);
    if (credential == null) {
      return proposal;
    }
    proposal
        .markChanged(Registers.EPOCH)
        .editCatalog()
        .setCredential(
            token.kind() == Credential.Kind.USER
                ? credential.toBuilder()
                    .setRevoked(true)
                    .setSignedOut(credential.getExpiresAt() == 0)
                : credential.toBuilder().setExpiresAt(snapshot.asOf()));
    String detail = token.formatActor() + ", because " + cause;
    return Transactions.addAudit(proposal, snapshot, Principal.ROOT, "expire", "", detail);
  }

  /** Ends a token. Registering the same id again issues a new one. */
  public long revokeCredential(Principal admin, Credential.Kind kind, String id) {
    Function<Snapshot, Proposal> planner =
        snapshot -> {
          Credential existing = snapshot.catalog().getCredentials().get(kind, id, snapshot.asOf());
          if (existing == null) {
            throw new LedgerException(Code.NOT_FOUND, kind + " '" + id + "' is not registered");
          }
          var proposal = new Proposal().markChanged(Registers.EPOCH);
          boolean isSignOut =
              kind == Credential.Kind.USER
                  && admin.equals(Principal.of(existing))
                  && !existing.getRevoked()
                  && existing.getExpiresAt() == 0;
          proposal
              .editCatalog()
              .setCredential(existing.toBuilder().setRevoked(true).setSignedOut(isSignOut));
          String actor = Principal.of(existing).formatActor();
          return Transactions.addAudit(proposal, snapshot, admin, "revoke", "", actor);
        };
    return transactions
        .commitExclusive(admin, Registers.formatCredential(kind, id), planner)
        .systemTime();
  }

  /** Ends the hold of a restore. The administrator has repeated the revocations that it lost. */
  public long confirmRestore(Principal admin) {
    return transactions
        .commitPlan(
            admin,
            _ -> {
              var proposal = new Proposal();
              proposal
                  .editCatalog()
                  .setCredential(Credentials.encodeHold(Credential.Hold.NOT_HELD));
              return proposal;
            })
        .systemTime();
  }

  /** Returns the hold in this node's catalog. */
  public Credential.Hold getHold() {
    Snapshot snapshot = transactions.getLocalSnapshot();
    return snapshot.catalog().getCredentials().getHold(snapshot.asOf());
  }

  /** Returns the key generations after every acknowledged rotation. */
  public SigningKeys getSigningKeys() {
    Snapshot snapshot = transactions.beginRead(Principal.ROOT, OptionalLong.empty());
    return snapshot.catalog().getCredentials().getSigningKeys(snapshot.asOf());
  }

  /** Moves to the next generation, whose key tablets already hold, or revokes earlier ones. */
  public long rotateSigningKeys(Principal admin, SigningKeys requested) {
    Function<Snapshot, Proposal> planner =
        snapshot -> {
          SigningKeys current = snapshot.catalog().getCredentials().getSigningKeys(snapshot.asOf());
          int step = requested.getGeneration() - current.getGeneration();
          if (step < 0 || step > 1 || requested.getRevokeBefore() > requested.getGeneration()) {
            throw new LedgerException(
                Code.INVALID_REQUEST,
                "generation must be "
                    + current.getGeneration()
                    + " or the next one, and revokeBefore must not exceed it");
          }
          int revokeBefore = Math.max(current.getRevokeBefore(), requested.getRevokeBefore());
          var proposal = new Proposal().markChanged(Registers.EPOCH);
          proposal
              .editCatalog()
              .setSigningKeys(requested.toBuilder().setRevokeBefore(revokeBefore));
          return proposal;
        };
    return transactions.commitPlan(admin, planner).systemTime();
  }

  private Registration registerCredential(
      Principal admin, Credential.Builder credential, Function<Snapshot, Proposal> planner) {
    long requestedExpiry = credential.getExpiresAt();
    boolean isIssuedByAdmin = credential.getIssuedByAdmin();
    Position position =
        transactions.commitExclusive(
            admin,
            Registers.formatCredential(credential.getKind(), credential.getId()),
            snapshot -> {
              Proposal proposal = planner.apply(snapshot);
              Credential existing =
                  snapshot
                      .catalog()
                      .getCredentials()
                      .get(credential.getKind(), credential.getId(), snapshot.asOf());
              int minGeneration = computeMinGeneration(snapshot);
              credential.setGeneration(minGeneration).setExpiresAt(requestedExpiry);
              if (Principal.hasExpired(credential.build(), snapshot.asOf())) {
                throw new LedgerException(
                    Code.INVALID_REQUEST,
                    "expiresAt must be after the system time "
                        + Transactions.formatTime(snapshot.asOf()));
              }
              if (existing != null) {
                boolean hasEnded =
                    existing.getRevoked() || Principal.hasExpired(existing, snapshot.asOf());
                if (!hasEnded && existing.getExpiresAt() != 0) {
                  // A token that expires before the entry must be replaced, not extended.
                  proposal.requireBefore(existing.getExpiresAt());
                }
                if (!hasEnded && credential.getExpiresAt() == 0) {
                  credential.setExpiresAt(existing.getExpiresAt());
                }
                boolean renews =
                    hasEnded
                        || existing.getRole() != credential.getRole()
                        || !existing.getClinicianId().equals(credential.getClinicianId());
                credential.setGeneration(
                    renews
                        ? Math.max(minGeneration, existing.getGeneration() + 1)
                        : existing.getGeneration());
                credential.setUsesProvider(!renews && existing.getUsesProvider());
                credential.setIssuedByAdmin(renews ? isIssuedByAdmin : existing.getIssuedByAdmin());
                if (!existing.equals(credential.build())) {
                  proposal.markChanged(Registers.EPOCH);
                }
              }
              if (!credential.build().equals(existing)) {
                Transactions.addAudit(
                    proposal,
                    snapshot,
                    admin,
                    "register",
                    "",
                    describeCredential(credential.build()));
              }
              proposal.editCatalog().setCredential(credential);
              return proposal;
            });
    return readRegistration(credential.getKind(), credential.getId(), position);
  }

  /**
   * A restore loses the generations that were issued after its backup, so later ones start above
   * them.
   */
  private static int computeMinGeneration(Snapshot snapshot) {
    long restoreTime = snapshot.catalog().getLostIntervals().findLastRestoreTime(snapshot.asOf());
    return Math.clamp(
        TimeUnit.MICROSECONDS.toSeconds(restoreTime) - GENERATION_EPOCH.getEpochSecond(),
        1,
        MAX_FIRST_GENERATION);
  }

  private static String describeCredential(Credential credential) {
    String actor = Principal.of(credential).formatActor();
    return switch (credential.getKind()) {
      case DEVICE -> actor + " for clinician " + credential.getClinicianId();
      case USER -> actor + " as " + credential.getRole();
      case SOURCE, ACCOUNT, SUBJECT, RESTORE, UNRECOGNIZED -> actor;
    };
  }

  /** Reads back, because another attempt of the request may have chosen the generation. */
  private Registration readRegistration(Credential.Kind kind, String id, Position position) {
    try {
      Credential stored =
          transactions
              .awaitSnapshot(position)
              .catalog()
              .getCredentials()
              .get(kind, id, position.systemTime());
      return new Registration(position.systemTime(), Principal.of(Objects.requireNonNull(stored)));
    } catch (LedgerException e) {
      // The entry is committed, and any other code says that nothing was applied.
      throw new LedgerException(
          Code.OUTCOME_UNKNOWN, "the token of '" + id + "' was not ready in time");
    }
  }
}
