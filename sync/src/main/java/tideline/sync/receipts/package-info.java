/** Keeps copies of a replica's receipts at its peers, so that it knows a retry even after its disk has been replaced. */
package tideline.sync.receipts;
