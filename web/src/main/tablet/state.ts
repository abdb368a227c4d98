// The app's state machine. Only an active session has packages, notices and a data key, so no other
// state has patient data to show. It exists only in memory: the database has it as a locked one.
//
//   any state --openSession--> active --closeSession--> signedOut | revoked
//   active --lockState--> locked --unlockState--> active
//   any state --the browser deletes the database--> storageLost
import type { Schemas } from "../shared/schemas";
import type { Sealed } from "../shared/sealing";
import type { BundleEntry, BundleHeader, SignedRenewal } from "./bundles";
import type { ClockReference } from "./clock";
import { listUnsent, type Outbox, type OutboxEntry } from "./outbox";
import type { Passkey } from "./passkey";
import type { Credentials } from "./protocol";

/** A package in signed form, which is verified again whenever it is loaded for display. */
export interface StoredPackage {
  memberId: string;
  packageId: string;
  memberName: string;
  signed: BundleEntry | Schemas["SignedPackage"];
  /** Into `Download.bundleHeaders`. A package of an earlier release has neither field. */
  headerId?: string;
  contentTag?: string;
}

/** What a recall needs to know of a held package. */
export interface PackageSummary
  extends Pick<StoredPackage, "memberId" | "packageId" | "memberName"> {
  identityVersion: number;
}

export interface Download {
  packages: StoredPackage[];
  bundleHeaders?: Record<string, BundleHeader>;
  /** The one that an earlier release stored. */
  bundleHeader?: BundleHeader;
  renewal?: SignedRenewal;
  keys: Schemas["Key"][];
  keySetTag?: string;
  systemTime?: string;
  /** How many packages of the last reply have not arrived. */
  missingCount?: number;
  clock: ClockReference;
  /** Present if the download left out the visits from this time on. */
  visitsOmittedFrom?: string;
}

export type StoredNotice = Schemas["Notice"] & { isRead?: boolean };

/** An unconfirmed decision. It is kept outside its form, which a sync may replace or remove. */
export interface Draft {
  /** See `OutboxEntry.draftIds`. A draft of an earlier release has none. */
  draftId?: string;
  memberId: string;
  packageId: string;
  memberName: string;
  recommendationId: string;
  /** The version that the clinician has read, and its summary. */
  version: number;
  summary: string;
  kind: Schemas["ActionKind"];
  overrideReason?: string;
  note?: string;
  deferDays: string;
}

/** The unsaved fields of the forms for findings, for one identity version of a member. */
export interface FindingDraft {
  memberId: string;
  memberName?: string;
  packageId: string;
  identityVersion: number;
  values: Record<string, string>;
  /** The last edit of each of `values`. A draft of an earlier release has none. */
  edits?: Record<string, { draftId: string; timeMs: number }>;
  /** A change of identity has erased `values`, which the clinician has yet to read. */
  isErased?: boolean;
}

/** What belongs to one clinician, apart from their entries in the outboxes. */
export interface ClinicianData {
  /** Recalls that the clinician has not yet confirmed reading. */
  recalls: { packageId: string; memberName: string; isLost?: boolean }[];
  notices: StoredNotice[];
  noticesAfter?: string;
  /** Read notices of which the cluster has not been told. */
  unsentReads: Schemas["NoticeKey"][];
  drafts: Draft[];
  findingDrafts?: FindingDraft[];
  /** The units of the last saved vital signs, by the name of their field. */
  units?: Record<string, string>;
  /** The critical versions of the first complete download, and those opened since. */
  knownAlertKeys?: string[];
  /** The screen that was last opened, and on which local day. Without a member, it is the history. */
  selection?: { day: string; memberId?: string; visitId?: string };
}

export interface ActiveSession extends Credentials {
  status: "active";
  clinicianId: string;
  /** A session that an earlier release opened gets it at its next sync. */
  keys?: Schemas["StorageKey"];
  /** Encrypts the clinician's data here. An earlier release's session gets it with its passphrase. */
  dataKey?: string;
  worksOffline: boolean;
  download?: Download;
  data: ClinicianData;
}

export type InactiveSession = { deviceId?: string } & (
  | { status: "signedOut" }
  | {
      status: "locked";
      clinicianId: string;
      worksOffline: boolean;
      content: Sealed<Omit<ActiveSession, "data">>;
      /** The held and cited packages under the cluster's public key, so that a recall finds them. */
      sealedPackages?: Schemas["SealedUpload"]["sealedPackages"];
      /** What `recalls` need of `content`, if the session ends before an unlock. */
      heldPackages?: Sealed<PackageSummary[]>;
      /** Applied at the unlock, before anything is shown. */
      recalls?: Schemas["SealedUploadReply"]["recalls"];
    }
  | {
      status: "revoked";
      wasReassigned: boolean;
      /** A reassigned device's earlier token, until it has uploaded the unsent actions. */
      uploadToken?: string;
    }
  | { status: "storageLost"; unsentCount: number }
);

/** One clinician's data, and their data key under each key that may open it. */
export interface Vault {
  clinicianId: string;
  byPassphrase: Sealed<string>;
  /** Under the cluster's key for this clinician, so that a sign-in replaces a forgotten passphrase. */
  byStorageKey?: Sealed<string>;
  /** Opens `byPassphrase` too. Deleted when the session ends. */
  passkey?: Passkey;
  data: Sealed<ClinicianData>;
  /** Those of a session that ended while it was locked. Its clinician's next sign-in applies them. */
  pendingRecalls?: {
    recalls: Schemas["SealedUploadReply"]["recalls"];
    heldPackages?: Sealed<PackageSummary[]>;
  };
}

export interface TabletState {
  session: ActiveSession | InactiveSession;
  /** One for each device id that has been used here, because each numbers its own actions. */
  outboxes: Outbox[];
  vaults: Vault[];
  /** The cluster's public key. */
  sealingKey?: string;
  passphraseSalt: string;
  /** By clinician, what an earlier release's session left when it ended without a passphrase. */
  plainData: Map<string, Pick<ClinicianData, "recalls" | "unsentReads">>;
}

export type ActiveState = TabletState & { session: ActiveSession };

export function createState(session: InactiveSession): TabletState {
  return {
    session,
    outboxes: [],
    vaults: [],
    passphraseSalt: crypto.randomUUID(),
    plainData: new Map(),
  };
}

export function createClinicianData(): ClinicianData {
  return { recalls: [], notices: [], unsentReads: [], drafts: [] };
}

export function isActive(state: TabletState): state is ActiveState {
  return state.session.status === "active";
}

export function getOutbox({ outboxes }: TabletState, deviceId: string): Outbox {
  const outbox = outboxes.find((candidate) => candidate.deviceId === deviceId);
  if (!outbox) {
    throw new Error(`This tablet is no longer signed in as ${deviceId}`);
  }
  return outbox;
}

export function countUnsent({ outboxes }: TabletState): number {
  return outboxes.flatMap(listUnsent).length;
}

/** Counts the unsent findings and retractions. The kind of a sealed action is unknown. */
export function countUnsentFindings({ outboxes }: TabletState): number {
  return outboxes.flatMap(listUnsent).filter(({ action }) => action.observation).length;
}

/** Returns the active clinician's decisions, which are the only ones that a screen may show. */
export function listOwnEntries({ outboxes, session }: ActiveState): OutboxEntry[] {
  return outboxes.flatMap(({ entries }) =>
    entries.filter(({ clinicianId }) => clinicianId === session.clinicianId),
  );
}
