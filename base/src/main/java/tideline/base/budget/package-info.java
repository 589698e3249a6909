/** What a replica may spend, and on whom. No other package sets a limit on requests or takes a share for itself. */
package tideline.base.budget;
