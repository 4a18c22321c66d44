package protocol

import "time"

// UploadProgressValidity is the time for which a 102 Processing on UploadRoute keeps a site from
// sending its batch to another node.
const UploadProgressValidity = 500 * time.Millisecond

// MinReportedWait is the wait for a permit from which another node would probably have been quicker.
const MinReportedWait = 50 * time.Millisecond

// StatusUploadReceived is an interim response on UploadRoute: the whole body has arrived, and is not yet acknowledged.
const StatusUploadReceived = 103
