/** The commands that change a cluster's rules and terminology. */
@NullMarked
package com.cireda.ledger.cli.rules;

import org.jspecify.annotations.NullMarked;
