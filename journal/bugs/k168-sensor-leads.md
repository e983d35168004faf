# K168: two leads on sensor files that give no wrong count

**Found by** a model tester of the clients. Both were judged by reading.

**Rows per bus around the full hour.** Without a column of trips, buses that leave up to 25 seconds before or after the full hour lose three tenths of their hours as incomplete. Such a file equals that of a logger whose row for 07:00 is sometimes written at 06:59:40, where the hour does lack that row. A gap is the documented result for a sum that may be incomplete, and a column of trips avoids it.

**A torn line that is joined to the next.** If the first column is the stop, the joined line names another stop, such as `SouSouth`. No reader can tell that from a stop with one row. The selected stop then lacks the row, which gives a gap like any missing interval or door.
