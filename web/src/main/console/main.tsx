import { render } from "preact";
import { Badge, Field, Form, type FormValues, Notice, Panel } from "../shared/components";
import { formatLabel, setInstantFormat } from "../shared/format";
import { NoticeTray } from "../shared/NoticeTray";
import type { Schemas } from "../shared/schemas";
import { endLinkedToken, sendPendingRevocations, takeSignInLink } from "../shared/signInLinks";
import {
  SingleSignOnButton,
  signOutAtProvider,
  takeProviderRedirect,
} from "../shared/singleSignOn";
import { AuditPage } from "./AuditPage";
import { DecisionsPage } from "./DecisionsPage";
import { DevicePage } from "./DevicePage";
import { DevicesPage } from "./DevicesPage";
import { deleteDrafts } from "./drafts";
import { IdentityPage, TracePage } from "./IdentityPage";
import { MatchPage } from "./MatchPage";
import { MemberPage } from "./MemberPage";
import { MemberSearchPage } from "./MemberSearchPage";
import { OverviewPage } from "./OverviewPage";
import { PackagePage } from "./PackagePage";
import { PatientsPage } from "./PatientsPage";
import { QuarantinePage } from "./QuarantinePage";
import { ReviewsPage } from "./ReviewsPage";
import { RulesPage } from "./RulesPage";
import { formatRoute, parseRoute, RELOAD_EVENT, type Route } from "./routes";
import { SplitPage } from "./SplitPage";
import {
  clearPendingWrites,
  endAllSessions,
  getSession,
  hasPermission,
  refreshSession,
  SESSION_ENDED_EVENT,
  startSession,
} from "./session";
import { formatZonedTime } from "./times";
import { UsersPage } from "./UsersPage";
import { VisitsPage } from "./VisitsPage";
import { WorklistPage } from "./WorklistPage";
import "./console.css";

const MENU_PAGES = [
  "overview",
  "worklist",
  "members",
  "identity",
  "patients",
  "reviews",
  "quarantine",
  "rules",
  "decisions",
  "visits",
  "devices",
  "users",
  "audit",
];

const REFRESH_CHECK_INTERVAL_MS = 5000;

let linkFailure = "";

function RoutedPage(route: Route) {
  const { page, id, getParameter } = route;
  switch (page) {
    case "members":
      return id ? (
        <MemberPage memberId={id} asOf={getParameter("asOf")} validAt={getParameter("validAt")} />
      ) : (
        <MemberSearchPage {...route} />
      );
    case "worklist":
      return <WorklistPage {...route} />;
    case "decisions":
      return <DecisionsPage {...route} />;
    case "split":
      return <SplitPage memberId={id} />;
    case "identity":
      return id ? <TracePage changeId={id} /> : <IdentityPage />;
    case "reviews":
      return <ReviewsPage memberId={id} status={getParameter("status")} />;
    case "patients":
      return <PatientsPage sourceId={id} grade={getParameter("grade")} />;
    case "match":
      return <MatchPage {...route} />;
    case "quarantine":
      return <QuarantinePage sourceId={id} />;
    case "package":
      return <PackagePage memberId={id} packageId={getParameter("packageId")} />;
    case "devices":
      return <DevicesPage prefix={id} clinicianId={getParameter("clinicianId")} />;
    case "device":
      return <DevicePage deviceId={id} asOf={getParameter("asOf")} />;
    case "users":
      return <UsersPage prefix={id} />;
    case "visits":
      return <VisitsPage clinicianId={id} />;
    case "audit":
      return <AuditPage {...route} />;
    case "rules":
      return <RulesPage />;
    default:
      return hasPermission("readCharts") ? <OverviewPage /> : <VisitsPage clinicianId="" />;
  }
}

function canOpenPage(page: string): boolean {
  return (
    (["", "visits"].includes(page) || hasPermission("readCharts")) &&
    (!["audit", "users"].includes(page) || hasPermission("readAudit")) &&
    (page !== "split" || hasPermission("correctData"))
  );
}

async function signIn({ getText }: FormValues): Promise<void> {
  await startSession({ token: getText("token") });
  linkFailure = "";
  renderApp();
}

async function signOut(): Promise<void> {
  const session = getSession();
  await endLinkedToken(session?.token ?? "");
  deleteDrafts();
  endAllSessions();
  if (session?.provider) {
    await signOutAtProvider().catch(() => {
      linkFailure = "You are signed out here, but may still be signed in at your organization.";
      renderApp();
    });
  }
}

function SignInForm() {
  return (
    <main class="sign-in">
      <Panel title="Cireda Ledger console">
        <SingleSignOnButton kind="user" />
        <Form layout="stack" onSubmit={signIn}>
          <Field label="Admin, auditor or steward token" name="token" type="password" required />
          <button type="submit" class="primary">
            Sign in
          </button>
        </Form>
      </Panel>
      {linkFailure && <Notice tone="warning">{linkFailure}</Notice>}
    </main>
  );
}

function Console({ route, session }: { route: Route; session: Schemas["Session"] }) {
  return (
    <>
      <header class="app-bar">
        <span class="brand">Cireda Ledger</span>
        <nav class="row fill" aria-label="Pages">
          {MENU_PAGES.filter(canOpenPage).map((page) => (
            <a
              key={page}
              href={formatRoute(page)}
              aria-current={page === (route.page || "overview") ? "page" : undefined}
            >
              {formatLabel(page)}
            </a>
          ))}
        </nav>
        <span class="session" title="Signed in">
          {session.actor.replace(/^user:/, "")} <Badge>{formatLabel(session.role)}</Badge>
        </span>
        <button type="button" onClick={signOut}>
          Sign out
        </button>
      </header>
      <main class="page stack" key={`${route.page}/${route.id}`}>
        {canOpenPage(route.page) ? (
          <RoutedPage {...route} />
        ) : (
          <Notice tone="info">The {session.role} role cannot use this page.</Notice>
        )}
        <NoticeTray>{linkFailure && <Notice tone="warning">{linkFailure}</Notice>}</NoticeTray>
      </main>
    </>
  );
}

function renderApp(): void {
  const session = getSession();
  render(
    session ? (
      <Console key={session.token} session={session} route={parseRoute(location.hash)} />
    ) : (
      <SignInForm />
    ),
    document.body,
  );
}

async function openLocation(): Promise<void> {
  linkFailure = "";
  try {
    const credentials = (await takeProviderRedirect()) ?? (await takeSignInLink());
    if (credentials) {
      await startSession(credentials);
    }
  } catch (failure) {
    linkFailure = (failure as Error).message;
  }
  renderApp();
}

async function watchSession(): Promise<void> {
  await refreshSession();
  // Another tab may have signed out.
  if (!getSession()) {
    renderApp();
  }
  setTimeout(watchSession, REFRESH_CHECK_INTERVAL_MS);
}

setInstantFormat(formatZonedTime);
addEventListener("hashchange", openLocation);
addEventListener("online", sendPendingRevocations);
addEventListener("hashchange", clearPendingWrites);
addEventListener(RELOAD_EVENT, clearPendingWrites);
addEventListener(SESSION_ENDED_EVENT, (event) => {
  if ((event as CustomEvent<boolean>).detail) {
    linkFailure = "Your session has ended: it expired, or your access was changed or revoked.";
  }
  renderApp();
});
void sendPendingRevocations();
void openLocation().then(watchSession);
