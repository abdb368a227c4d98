package com.cireda.ledger.server.node;

import com.cireda.ledger.io.rpc.Futures;
import com.cireda.ledger.log.NodeMonitor;
import com.cireda.ledger.model.Credential;
import com.cireda.ledger.server.config.NodeAddress;
import com.cireda.ledger.server.transport.PeerTransport;
import com.cireda.ledger.server.transport.wire.NodeReport;
import com.cireda.ledger.server.transport.wire.PeerRequest;
import com.cireda.ledger.server.transport.wire.UserToken;
import com.cireda.ledger.service.access.AccessService;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import java.io.IOException;
import java.util.List;

/** Lets a peer check a user's token for a node whose own catalog may lack a revocation. */
record PeerAuthenticator(NodeMonitor monitor, PeerTransport transport, long secretFingerprint) {
  /** Answers a peer. A revoked or unknown token gets a revoked credential. */
  static Credential answerRequest(AccessService access, UserToken token) {
    var user = new Principal(Credential.Kind.USER, token.getUserId(), token.getGeneration());
    try {
      access.confirmPrincipal(user);
      return access.authenticatePrincipal(user);
    } catch (LedgerException e) {
      if (e.getCode() != LedgerException.Code.UNAUTHENTICATED) {
        throw e;
      }
      return Credential.newBuilder().setRevoked(true).build();
    }
  }

  /** Asks the first of {@code nodes} that checks tokens and has this node's cluster secret. */
  Credential authenticateUser(Principal user, List<NodeAddress> nodes) {
    var token = UserToken.newBuilder().setUserId(user.id()).setGeneration(user.generation());
    try {
      Credential credential =
          Futures.awaitResult(
              transport.sendRequest(
                  findCheckingNode(nodes),
                  PeerRequest.newBuilder().setUserToken(token),
                  Credential::parseFrom));
      if (!user.matchesCredential(credential)) {
        throw new LedgerException(
            LedgerException.Code.UNAUTHENTICATED, "the token is revoked or unknown");
      }
      return credential;
    } catch (IOException e) {
      throw new LedgerException(LedgerException.Code.UNAVAILABLE, String.valueOf(e.getMessage()));
    }
  }

  static boolean canCheckTokens(NodeReport peer, long secretFingerprint) {
    return peer.getChecksTokens() && peer.getSecretFingerprint() == secretFingerprint;
  }

  private NodeAddress findCheckingNode(List<NodeAddress> nodes) throws IOException {
    for (NodeAddress node : nodes) {
      NodeMonitor.Attachment attachment = monitor.findAttachment(node.id());
      if (attachment != null
          && canCheckTokens(NodeReport.parseFrom(attachment.content()), secretFingerprint)) {
        return node;
      }
    }
    throw new IOException("it reaches no node with a current catalog");
  }
}
