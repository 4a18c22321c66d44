package protocol

import "time"

// UploadProgressValidity is the time for which a 102 Processing on UploadRoute keeps a site from
// sending its batch to another node.
const UploadProgressValidity = 500 * time.Millisecond

// MinReportedWait is the wait for a permit from which another node would probably have been quicker.
const MinReportedWait = 50 * time.Millisecond

// LateUploadAge is the age of a request from which its upload is part of a backlog, and yields to the others. It exceeds
// an election, after which the order of arrival gives the shortest tail.
const LateUploadAge = 3 * time.Second

// StatusUploadReceived is an interim response on UploadRoute: the whole body has arrived, and is not yet acknowledged.
const StatusUploadReceived = 103
