/** Who the fleet's members are, whom each has dealt with, and who has answered the roll call of one that lost its disk. */
package tideline.sync.roster;
