package protocol

import "time"

// UploadProgressValidity is the time for which a 102 Processing on UploadRoute keeps a site from
// sending its batch to another node.
const UploadProgressValidity = 500 * time.Millisecond

// MinReportedCreditWait is the wait from which another node would probably have been quicker. A site of 0.6.0 avoids
// a node that reports any.
const MinReportedCreditWait = 50 * time.Millisecond
