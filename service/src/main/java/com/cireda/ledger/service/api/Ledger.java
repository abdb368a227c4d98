package com.cireda.ledger.service.api;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.service.access.AccessService;
import com.cireda.ledger.service.access.ProviderAccounts;
import com.cireda.ledger.service.access.SignInService;
import com.cireda.ledger.service.devices.CaseloadService;
import com.cireda.ledger.service.identity.IdentityService;
import com.cireda.ledger.service.identity.PatientService;
import com.cireda.ledger.service.identity.SetupService;
import com.cireda.ledger.service.ingestion.DependencyService;
import com.cireda.ledger.service.ingestion.IngestionService;
import com.cireda.ledger.service.ingestion.ListenerSessionService;
import com.cireda.ledger.service.ingestion.QuarantineService;
import com.cireda.ledger.service.ingestion.SplitEffects;
import com.cireda.ledger.service.matching.CandidateService;
import com.cireda.ledger.service.matching.MatchService;
import com.cireda.ledger.service.migration.EarlierLosses;
import com.cireda.ledger.service.query.AuditTrail;
import com.cireda.ledger.service.query.ExplanationService;
import com.cireda.ledger.service.query.ReadService;
import com.cireda.ledger.service.records.LatestVersionService;
import com.cireda.ledger.service.records.filing.RecordDirectory;
import com.cireda.ledger.service.reviews.ReviewService;
import com.cireda.ledger.service.rules.RuleService;
import com.cireda.ledger.service.rules.TerminologyService;
import com.cireda.ledger.service.sync.SyncService;
import com.cireda.ledger.service.sync.TabletService;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Transactions;
import org.jspecify.annotations.Nullable;

/**
 * The services of one gateway. They block, are thread-safe, and refuse with {@link
 * LedgerException}. The caller checks syntax and roles; they check against the ledger's state.
 */
public final class Ledger {
  private final Cluster cluster;
  private final SyncService sync;
  private final TabletService tablets;
  private final IngestionService ingestion;
  private final DependencyService dependencies;
  private final LatestVersionService latestVersions;
  private final SetupService setup;
  private final AccessService access;
  private final IdentityService identity;
  private final PatientService patients;
  private final ReadService reads;
  private final ExplanationService explanations;
  private final ReviewService reviews;
  private final RuleService rules;

  public Ledger(Cluster cluster) {
    this.cluster = cluster;
    var transactions = new Transactions(cluster, null);
    var repair = new EarlierLosses(cluster);
    sync = new SyncService(cluster, transactions.withRepair(repair));
    tablets = new TabletService(transactions, sync);
    ingestion = new IngestionService(cluster, transactions);
    dependencies = new DependencyService(transactions);
    latestVersions = new LatestVersionService(transactions);
    setup = new SetupService(transactions, SplitEffects::addEnrolmentEffects);
    access = new AccessService(transactions);
    identity = new IdentityService(transactions, SplitEffects::addEffects);
    patients =
        new PatientService(
            transactions,
            RecordDirectory::findSystemTime,
            SplitEffects::addEffects,
            SplitEffects::addItems);
    reads = new ReadService(transactions, repair);
    explanations = new ExplanationService(transactions);
    reviews = new ReviewService(transactions);
    rules = new RuleService(transactions);
  }

  /**
   * The services whose writes overwrite earlier values. An attempt that was delayed would undo
   * later writes, unless its request has an id.
   */
  public record RequestServices(
      SetupService setup,
      AccessService access,
      RuleService rules,
      PatientService patients,
      DependencyService dependencies) {}

  /**
   * Returns services for one write, which is applied at most once if {@code requestId} is given.
   */
  public RequestServices getRequestServices(@Nullable String requestId) {
    return getRequestServices(requestId, Principal.ROOT);
  }

  /** The write applies only while the token of {@code delegator} is valid too. */
  public RequestServices getRequestServices(@Nullable String requestId, Principal delegator) {
    var transactions = new Transactions(cluster, requestId).withDelegator(delegator);
    return new RequestServices(
        new SetupService(transactions, SplitEffects::addEnrolmentEffects),
        new AccessService(transactions),
        new RuleService(transactions),
        new PatientService(
            transactions,
            RecordDirectory::findSystemTime,
            SplitEffects::addEffects,
            SplitEffects::addItems),
        new DependencyService(transactions));
  }

  /** The services whose writes are idempotent by their content. */
  public record RepeatableServices(
      IdentityService identity, ReviewService reviews, QuarantineService quarantine) {}

  /**
   * Returns services for one write, which is never applied after a refusal under {@code requestId}.
   */
  public RepeatableServices getRepeatableServices(@Nullable String requestId) {
    var transactions = Transactions.ofRepeatable(cluster, requestId);
    return new RepeatableServices(
        new IdentityService(transactions, SplitEffects::addEffects),
        new ReviewService(transactions),
        new QuarantineService(transactions));
  }

  /** See {@link Transactions#refuseRequest}. */
  public void refuseRequest(
      Principal principal, @Nullable String requestId, LedgerException refusal) {
    new Transactions(cluster, requestId).refuseRequest(principal, refusal);
  }

  /** A write through the result is applied at most once if {@code requestId} is given. */
  public TerminologyService getTerminology(@Nullable String requestId) {
    return new TerminologyService(new Transactions(cluster, requestId));
  }

  /** A report through the result is applied at most once if {@code requestId} is given. */
  public ListenerSessionService getListenerSessions(@Nullable String requestId) {
    return new ListenerSessionService(new Transactions(cluster, requestId));
  }

  /** See {@link com.cireda.ledger.engine.catalog.Environments#hasFirstReleaseForm}. */
  public boolean hasFirstReleaseForm(long asOf) {
    return cluster.getCatalog().getEnvironments().hasFirstReleaseForm(asOf);
  }

  /**
   * Whether an item or a listener holds the watermark of {@code source} below the one that it
   * stated.
   */
  public boolean hasHeldWatermark(Source source, long asOf) {
    return source.getStatedWatermark() != source.getWatermark()
        && cluster.getCatalog().getEnvironments().get(asOf).isEnabled(EngineFeature.RESTORE_HOLDS);
  }

  public MatchService getMatches(@Nullable String requestId) {
    return new MatchService(new Transactions(cluster, requestId));
  }

  public CandidateService getCandidates() {
    return new CandidateService(new Transactions(cluster, null));
  }

  public SyncService getSync() {
    return sync;
  }

  public CaseloadService getCaseloads() {
    return new CaseloadService(new Transactions(cluster, null));
  }

  public TabletService getTablets() {
    return tablets;
  }

  public IngestionService getIngestion() {
    return ingestion;
  }

  public QuarantineService getQuarantine() {
    return new QuarantineService(new Transactions(cluster, null));
  }

  public LatestVersionService getLatestVersions() {
    return latestVersions;
  }

  public DependencyService getDependencies() {
    return dependencies;
  }

  public SetupService getSetup() {
    return setup;
  }

  public AccessService getAccess() {
    return access;
  }

  public ProviderAccounts getAccounts() {
    return new ProviderAccounts(cluster);
  }

  public SignInService getSignIn() {
    return new SignInService(cluster);
  }

  public PatientService getPatients() {
    return patients;
  }

  public IdentityService getIdentity() {
    return identity;
  }

  public ReadService getReads() {
    return reads;
  }

  public AuditTrail getAuditTrail() {
    return new AuditTrail(new Transactions(cluster, null));
  }

  public ExplanationService getExplanations() {
    return explanations;
  }

  public ReviewService getReviews() {
    return reviews;
  }

  public RuleService getRules() {
    return rules;
  }
}
