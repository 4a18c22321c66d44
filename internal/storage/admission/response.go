package admission

import (
	"context"
	"net/http"
	"time"
)

// A download over a longer round trip than shortRoundTrip weighs proportionally less, because it
// spends most of its time beyond this node's link.
const shortRoundTrip = 10 * time.Millisecond

// Response is a download that has its share of the window. The caller must call Finish.
type Response struct {
	http.ResponseWriter
	*Transfer
}

// StartResponse waits until a download of class may start. Meanwhile it sends interim responses,
// without which the client would take the wait for a stall and ask another node.
func (c *Controller) StartResponse(
	ctx context.Context, writer http.ResponseWriter, socket Socket, class Class, member string,
) (Response, error) {
	weight := max(1, int(unitWeight*shortRoundTrip/max(shortRoundTrip, socket.GetState().MinRoundTrip)))
	transfer := c.addTransfer(&Transfer{class: class, member: member, weight: weight, socket: socket})
	return Response{writer, transfer}, transfer.waitForStart(ctx, func() { writer.WriteHeader(class.GetWaitStatus()) })
}

// GetWaitStatus returns the interim status of a download that waits.
func (c Class) GetWaitStatus() int {
	if c == ClassModel {
		// Jobs that start together queue at every node, so this status tells them not to hedge.
		return http.StatusProcessing
	}
	return http.StatusContinue
}

// Write counts as progress, so a caller should pass at most 1 MiB at a time.
func (r Response) Write(chunk []byte) (int, error) {
	r.recordProgress()
	return r.ResponseWriter.Write(chunk)
}

// Unwrap supports http.ResponseController.
func (r Response) Unwrap() http.ResponseWriter { return r.ResponseWriter }
