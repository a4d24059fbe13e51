# Every follow-up asked every worker

A review, by a model, read it in `KeptSurvey.askAll`. On 2,000 workers, follow-ups at one a second [had piled up](../where-the-time-goes.md#2000-workers).

Each stage of a job asked all workers what they keep, though a follow-up reads one partition. So the scheduler sent and weighed thousands of messages for a job of two tasks.

Now the scheduler remembers where earlier follow-ups found each partition, and asks only those homes. That is a hint, and the home must confirm it within 2 s, with as many outputs as it had.
If it doesn't, dies, or has forgotten the night's records, everyone is asked as before, and nothing is placed until they have answered. So the first follow-ups after a night or an election still ask everyone.

`SuccessionTest.aSecondFollowUpAsksOnlyItsHome` failed before, and its three neighbours show the ways back. A wrong hint costs one more round of questions.

On 600 workers, follow-ups also crowded onto the few machines that held their table, since seats were counted by worker and six shared a machine. They are now counted by machine, which `followUpsTakeAMachineEachIfWorkersShareOne` shows.
