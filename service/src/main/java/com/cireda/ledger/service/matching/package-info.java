/** Links unlinked patients to members, and serves a steward's searches and decisions. */
@NullMarked
package com.cireda.ledger.service.matching;

import org.jspecify.annotations.NullMarked;
